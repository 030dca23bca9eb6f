package org.muster.ingest.sources;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.LineOptions;

/**
 * A file to follow, or all those of a folder whose names fit a pattern.
 *
 * @param path it is a pattern if its last part has a {@code *} or a {@code ?}
 * @param device records of different devices are never taken for copies. It may be empty
 */
public record FollowedPath(Path path, LogFormat format, LineOptions options, String device) {
  public static boolean isPattern(Path path) {
    return CharMatcher.anyOf("*?").matchesAnyOf(path.toString());
  }

  String name() {
    return format + " " + path;
  }

  FollowedPath at(Path file) {
    return new FollowedPath(file, format, options, device);
  }

  /** The files whose names fit the pattern now. */
  List<Path> matches() throws IOException {
    String glob = String.valueOf(path.getFileName()).replaceAll("[\\[\\]{}\\\\]", "\\\\$0");
    try (DirectoryStream<Path> files = Files.newDirectoryStream(path.resolveSibling(""), glob)) {
      return Streams.stream(files).filter(Files::isRegularFile).sorted().toList();
    }
  }
}
