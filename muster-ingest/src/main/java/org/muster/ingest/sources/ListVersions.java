package org.muster.ingest.sources;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Describes a blocklist's files by a text that changes when they do. A feed's copy goes by its
 * content, since each fetch and each restore writes it anew.
 */
final class ListVersions {
  private record Digest(String attributes, String content) {}

  private final Map<Path, Digest> digests = new HashMap<>();
  private volatile List<Path> copies = List.of();

  void use(List<BlocklistFeed> feeds) {
    copies = feeds.stream().map(BlocklistFeed::copy).toList();
  }

  /** Returns a line for each file, which ends in its size. */
  String of(List<Path> files) throws IOException {
    StringBuilder version = new StringBuilder();
    for (Path file : files) {
      // Some tools give every file one time of last change, but none can set the ctime.
      String attributes =
          new TreeMap<>(Files.readAttributes(file, "unix:size,lastModifiedTime,ino,ctime"))
              .values()
              .toString();
      version.append(
          file + " " + (copies.contains(file) ? contentOf(file, attributes) : attributes) + "\n");
    }
    return version.toString();
  }

  /** Returns the size that a file had in a version; 0 if it was not in it. */
  static long sizeIn(String version, Path file) {
    return version
        .lines()
        .filter(line -> line.startsWith(file + " ["))
        .mapToLong(
            line -> Long.parseLong(line.substring(line.lastIndexOf(' ') + 1, line.length() - 1)))
        .findFirst()
        .orElse(0);
  }

  private String contentOf(Path file, String attributes) throws IOException {
    Digest known = digests.get(file);
    if (known == null || !known.attributes().equals(attributes)) {
      known =
          new Digest(
              attributes,
              "[%s, %d]"
                  .formatted(
                      MoreFiles.asByteSource(file).hash(Hashing.sha256()), Files.size(file)));
      digests.put(file, known);
    }
    return known.content();
  }
}
