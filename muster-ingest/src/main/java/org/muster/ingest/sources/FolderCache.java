package org.muster.ingest.sources;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The names in folders and the first bytes of files, kept once for all of a site's followers. So a
 * log's share of the work does not grow with the number of its neighbours. Thread-safe.
 */
final class FolderCache {
  /** Two changes within one tick of the kernel's clock may leave a folder with the same time. */
  static final Duration TICK = Duration.ofMillis(20);

  private static final Duration LISTINGS_LAST = Duration.ofSeconds(2);
  private static final int STARTS_CACHED = 8_192;

  record Version(Path path, @Nullable Object inode, long size, FileTime modified) {
    Version(Path path, BasicFileAttributes now) {
      this(path, now.fileKey(), now.size(), now.lastModifiedTime());
    }
  }

  /** The entries of one folder. */
  static final class Listing {
    private final NavigableMap<String, Path> byName = new TreeMap<>();
    private final Supplier<List<Path>> folders =
        Suppliers.memoize(() -> startingWith("").filter(Files::isDirectory).toList());
    final Supplier<Map<Long, Path>> byInode = Suppliers.memoize(this::readInodes);

    Stream<Path> startingWith(String prefix) {
      return byName.subMap(prefix, prefix + Character.MAX_VALUE).values().stream();
    }

    private Map<Long, Path> readInodes() {
      Map<Long, Path> files = new HashMap<>();
      for (Path file : byName.values()) {
        try {
          files.put(OpenLog.inodeOf(file), file);
        } catch (IOException gone) {
          // If it was the file that is sought, that is reported as gone.
        }
      }
      return files;
    }
  }

  /**
   * @param isSettled it was listed over a tick after its stamp was first seen
   */
  private record Entry(Listing listing, Object stamp, long seenNanos, boolean isSettled) {}

  private final Cache<Path, Entry> listings =
      CacheBuilder.newBuilder().expireAfterWrite(LISTINGS_LAST).build();
  private final Cache<Version, FileStart> starts =
      CacheBuilder.newBuilder().maximumSize(STARTS_CACHED).build();

  /** Reads a folder again only if it may have changed. */
  Listing list(Path folder) throws IOException {
    // Opening the folder also has NFS fetch its attributes anew.
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(folder)) {
      Map<String, Object> stamp = Files.readAttributes(folder, "unix:dev,ino,ctime");
      long now = System.nanoTime();
      Entry last = listings.getIfPresent(folder);
      if (last != null && last.isSettled && last.stamp.equals(stamp)) {
        return last.listing;
      }
      Listing listing = new Listing();
      entries.forEach(file -> listing.byName.put(Rotations.nameOf(file), file.normalize()));
      long seen = last != null && last.stamp.equals(stamp) ? last.seenNanos : now;
      boolean hasFineTimes =
          stamp.get("ctime") instanceof FileTime time && time.to(NANOSECONDS) % 1_000_000_000 != 0;
      listings.put(
          folder, new Entry(listing, stamp, seen, hasFineTimes && now - seen > TICK.toNanos()));
      return listing;
    } catch (DirectoryIteratorException e) {
      throw e.getCause();
    }
  }

  /** A folder that cannot be listed has no entries. */
  Listing listIfAllowed(Path folder) {
    try {
      return list(folder);
    } catch (IOException notOursToList) {
      return new Listing();
    }
  }

  /** Returns the folders below one and beside it, and itself. */
  Stream<Path> near(Path folder) {
    return Stream.of(folder, folder.resolveSibling("."))
        .flatMap(each -> listIfAllowed(each.normalize()).folders.get().stream());
  }

  FileStart startOf(Version file) throws IOException {
    FileStart start = starts.getIfPresent(file);
    if (start == null) {
      start = FileStart.of(file.path);
      starts.put(file, start);
    }
    return start;
  }
}
