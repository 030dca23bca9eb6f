package org.muster.lab.reference.mapreduce;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import org.muster.lab.reference.mapreduce.Worker.Part;

/** Fetches files of rows from the workers that hold them. */
final class Downloads {
  private static final int AT_ONCE = 16;

  private Downloads() {}

  static List<Path> into(Path folder, List<Part> parts, IntFunction<Worker> workers)
      throws IOException {
    Path target = Files.createTempDirectory(folder, "input-");
    return Parallel.map(
        parts.size(),
        AT_ONCE,
        index -> {
          Part part = parts.get(index);
          Path file = target.resolve(index + ".parquet");
          try (InputStream rows = workers.apply(part.worker()).read(part.file())) {
            Files.copy(rows, file);
          }
          return file;
        });
  }
}
