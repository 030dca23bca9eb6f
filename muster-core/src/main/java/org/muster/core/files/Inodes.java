package org.muster.core.files;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** How many files a file system can have, and how many more it can make. */
public record Inodes(long total, long free) {
  /** As on Btrfs, or wherever they cannot be counted. */
  private static final Inodes UNLIMITED = new Inodes(Long.MAX_VALUE, Long.MAX_VALUE);

  /** Places in the {@code struct statvfs} of 64-bit Linux, in words. */
  private static final int TOTAL = 5;

  private static final int AVAILABLE = 7;
  private static final int WORDS = 32;

  private static final @Nullable MethodHandle STATVFS =
      "Linux".equals(System.getProperty("os.name"))
          ? Linker.nativeLinker()
              .downcallHandle(
                  Linker.nativeLinker().defaultLookup().findOrThrow("statvfs"),
                  FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS))
          : null;

  /** Those of the file system that holds the path. It may wait for the disk. */
  public static Inodes of(Path path) {
    if (STATVFS == null) {
      return UNLIMITED;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment found = arena.allocate(JAVA_LONG, WORDS);
      int outcome = (int) STATVFS.invokeExact(arena.allocateFrom(path.toString()), found);
      long total = found.getAtIndex(JAVA_LONG, TOTAL);
      return outcome != 0 || total <= 0
          ? UNLIMITED
          : new Inodes(total, found.getAtIndex(JAVA_LONG, AVAILABLE));
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }
}
