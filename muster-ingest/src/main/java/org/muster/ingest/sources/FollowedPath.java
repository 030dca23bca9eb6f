package org.muster.ingest.sources;

import com.google.common.base.CharMatcher;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.function.Predicate;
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

  /** Tells the files that fit the pattern, given their absolute paths. */
  Predicate<Path> matcher() {
    String glob = String.valueOf(path.getFileName()).replaceAll("[\\[\\]{}\\\\]", "\\\\$0");
    PathMatcher names = path.getFileSystem().getPathMatcher("glob:" + glob);
    Path folder = folder();
    return file -> folder.equals(file.getParent()) && names.matches(file.getFileName());
  }

  Path folder() {
    return path.toAbsolutePath().resolveSibling(".").normalize();
  }
}
