package org.muster.ingest.files;

import static java.nio.file.StandardOpenOption.APPEND;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.muster.ingest.progress.FormerLog;
import org.muster.ingest.progress.RecordBatch;
import org.muster.ingest.progress.ReplacementIntake;
import org.muster.ingest.progress.ReplacementPart;

/** Gathers an import in a temporary file, so that the site can take it in one transaction. */
public final class Replacement implements Closeable {
  private final Path file;
  private final ReplacementPart.Builder oldRows = ReplacementPart.newBuilder();

  public Replacement() throws IOException {
    file = Files.createTempFile("muster-replacement", null);
    // An interrupted command does not get to close it.
    file.toFile().deleteOnExit();
  }

  void add(RecordBatch batch) throws IOException {
    write(ReplacementPart.newBuilder().setRecords(batch).build());
  }

  void supersede(FormerLog log) {
    if (log.storedRows() > 0) {
      oldRows.putFormerLogs(log.name(), log.storedRows());
    }
  }

  /** Returns the whole request. */
  Path finish(List<Long> differingBatches) throws IOException {
    write(oldRows.addAllDifferingBatches(differingBatches).build());
    return file;
  }

  private void write(ReplacementPart part) throws IOException {
    try (OutputStream out = Files.newOutputStream(file, APPEND)) {
      part.writeDelimitedTo(out);
    }
    if (Files.size(file) > ReplacementIntake.LARGEST_REQUEST_BYTES) {
      throw new IOException(
          "Nothing was replaced, since these records and their rows take over 256 MB. Replace fewer"
              + " files at a time, or undo the old import and import without --replace.");
    }
  }

  @Override
  public void close() throws IOException {
    Files.deleteIfExists(file);
  }
}
