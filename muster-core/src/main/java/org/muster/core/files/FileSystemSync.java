package org.muster.core.files;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Syncs many files with one call of Linux's {@code syncfs}. That also waits for whatever other
 * programs have written to the file system, so a few files are better synced one by one. See
 * journal/commit-log.md.
 *
 * <p>Open it before the writes, because {@code syncfs} reports the failures since then. It reports
 * each only once, so only one thread may sync files together.
 */
public final class FileSystemSync implements Syncer, AutoCloseable {
  /** Network and user-space file systems may return from {@code syncfs} before the data is safe. */
  private static final Set<String> TYPES_WITH_SYNCFS = Set.of("ext4", "xfs", "btrfs", "tmpfs");

  private static final int READ_ONLY_AND_CLOSE_ON_EXEC = 0x80000;
  private static final int UNUSED = -1;

  private static final MethodHandle OPEN =
      function(
          "open",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
          Linker.Option.firstVariadicArg(2));
  private static final MethodHandle SYNCFS =
      function("syncfs", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
  private static final MethodHandle CLOSE =
      function("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

  private final int mostOneByOne;
  private final Object device;
  private int descriptor = UNUSED;

  /**
   * @param folder any folder on the file system
   * @param mostOneByOne the largest number of files that are not synced together
   */
  public FileSystemSync(Path folder, int mostOneByOne) throws IOException {
    this.mostOneByOne = mostOneByOne;
    device = deviceOf(folder);
    if (reportsFailures(System.getProperty("os.version")) && hasSyncfs(folder)) {
      try (Arena arena = Arena.ofConfined()) {
        descriptor = call(OPEN, arena.allocateFrom(folder.toString()), READ_ONLY_AND_CLOSE_ON_EXEC);
      }
    }
  }

  /** Returns a value that is equal for all the files of one file system. */
  public static Object deviceOf(Path path) throws IOException {
    return Files.getAttribute(path, "unix:dev");
  }

  /** Before Linux 5.8, {@code syncfs} succeeded even if a write had failed. */
  static boolean reportsFailures(String kernel) {
    Matcher version = Pattern.compile("(\\d+)\\.(\\d+)").matcher(kernel);
    return version.lookingAt()
        && Integer.parseInt(version.group(1)) * 1_000 + Integer.parseInt(version.group(2)) >= 5_008;
  }

  private static boolean hasSyncfs(Path folder) {
    try {
      return TYPES_WITH_SYNCFS.contains(Files.getFileStore(folder).type());
    } catch (IOException notAmongTheMounts) {
      return false;
    }
  }

  @Override
  public void sync(Path path) throws IOException {
    DurableFiles.syncContent(path);
  }

  @Override
  public synchronized boolean trySyncTogether(Collection<Path> paths) {
    if (descriptor < 0 || paths.size() <= mostOneByOne) {
      return false;
    }
    try {
      for (Path path : paths) {
        if (!deviceOf(path).equals(device)) {
          return false;
        }
      }
      if (call(SYNCFS, descriptor) != 0) {
        return false;
      }
      // Without a journal, ext4 writes inodes after the flush of syncfs. This flushes once more.
      // No write has failed, so a failure here hides none from the syncs that then follow.
      sync(paths.iterator().next());
      return true;
    } catch (IOException failure) {
      return false;
    }
  }

  @Override
  public synchronized void close() {
    if (descriptor >= 0) {
      call(CLOSE, descriptor);
      descriptor = UNUSED;
    }
  }

  private static int call(MethodHandle function, Object... arguments) {
    try {
      return (int) function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  private static MethodHandle function(
      String name, FunctionDescriptor signature, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
  }
}
