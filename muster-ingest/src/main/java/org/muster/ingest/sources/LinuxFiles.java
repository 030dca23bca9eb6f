package org.muster.ingest.sources;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.Linker.Option;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** What Linux can tell about a file, and Java cannot. See journal/proving-continuity.md. */
final class LinuxFiles {
  /** Whether any process has a file open for writing. */
  enum Writers {
    NONE,
    SOME,
    /** The peer neither owns the file nor has CAP_LEASE, or the file system has no leases. */
    UNKNOWN
  }

  private static final int O_RDONLY = 0;
  private static final int O_NONBLOCK = 0x800;
  private static final int O_CLOEXEC = 0x80000;
  private static final int F_SETSIG = 10;
  private static final int F_SETLEASE = 1024;
  private static final int F_RDLCK = 0;
  private static final int SIGURG = 23;
  private static final int EAGAIN = 11;
  private static final int AT_FDCWD = -100;
  private static final int STATX_BTIME = 0x800;
  private static final int STATX_BYTES = 256;

  private static final MethodHandle OPEN =
      function("open", new MemoryLayout[] {ADDRESS, JAVA_INT}, Option.firstVariadicArg(2));
  private static final MethodHandle CLOSE = function("close", new MemoryLayout[] {JAVA_INT});
  private static final MethodHandle FCNTL =
      function(
          "fcntl",
          new MemoryLayout[] {JAVA_INT, JAVA_INT, JAVA_INT},
          Option.firstVariadicArg(2),
          Option.captureCallState("errno"));
  private static final MethodHandle STATX =
      function("statx", new MemoryLayout[] {JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT, ADDRESS});
  private static final MethodHandle READ =
      function("read", new MemoryLayout[] {JAVA_INT, ADDRESS, JAVA_LONG});
  private static final MethodHandle INOTIFY_INIT =
      function("inotify_init1", new MemoryLayout[] {JAVA_INT});
  private static final MethodHandle INOTIFY_ADD_WATCH =
      function("inotify_add_watch", new MemoryLayout[] {JAVA_INT, ADDRESS, JAVA_INT});
  private static final MethodHandle INOTIFY_RM_WATCH =
      function("inotify_rm_watch", new MemoryLayout[] {JAVA_INT, JAVA_INT});

  private LinuxFiles() {}

  /** Opens a file for reading, and returns its descriptor, which Java's own classes hide. */
  static int open(Path file) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = call(OPEN, arena.allocateFrom(file.toString()), O_RDONLY | O_CLOEXEC);
      if (descriptor < 0) {
        // Java's exception names the cause.
        FileChannel.open(file).close();
        throw new IOException(file + " changed while it was being opened");
      }
      return descriptor;
    }
  }

  static void close(int descriptor) {
    call(CLOSE, descriptor);
  }

  /** Takes a read lease and gives it back. Linux grants one only on a file without writers. */
  static Writers writersOf(Path file) {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = call(OPEN, arena.allocateFrom(file.toString()), O_RDONLY);
      if (descriptor < 0) {
        return Writers.UNKNOWN;
      }
      MemorySegment errno = arena.allocate(Option.captureStateLayout());
      // A writer that comes meanwhile raises a signal. The default, SIGIO, would end the peer.
      boolean isGranted =
          call(FCNTL, errno, descriptor, F_SETSIG, SIGURG) == 0
              && call(FCNTL, errno, descriptor, F_SETLEASE, F_RDLCK) == 0;
      call(CLOSE, descriptor);
      if (isGranted) {
        return Writers.NONE;
      }
      return errno.get(JAVA_INT, 0) == EAGAIN ? Writers.SOME : Writers.UNKNOWN;
    }
  }

  /** Where a file system keeps no birth times, Java gives the time of the last write instead. */
  static boolean hasBirthTime(Path file) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment reply = arena.allocate(STATX_BYTES, Long.BYTES);
      if (call(STATX, AT_FDCWD, arena.allocateFrom(file.toString()), 0, STATX_BTIME, reply) != 0) {
        throw new NoSuchFileException(file.toString());
      }
      return (reply.get(JAVA_INT, 0) & STATX_BTIME) != 0;
    }
  }

  /** Returns the descriptor of an inotify queue that never blocks, or else -1. */
  static int newEventQueue() {
    return call(INOTIFY_INIT, O_NONBLOCK | O_CLOEXEC);
  }

  /** Returns the number by which the queue names the folder, or else -1. */
  static int addWatch(int queue, Path folder, int kinds) {
    try (Arena arena = Arena.ofConfined()) {
      return call(INOTIFY_ADD_WATCH, queue, arena.allocateFrom(folder.toString()), kinds);
    }
  }

  static void removeWatch(int queue, int watch) {
    call(INOTIFY_RM_WATCH, queue, watch);
  }

  /** Returns the number of bytes, or -1 if there are none to read. */
  static int read(int descriptor, MemorySegment buffer) {
    return call(READ, descriptor, buffer, buffer.byteSize());
  }

  private static int call(MethodHandle function, Object... arguments) {
    try {
      return (int) function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  private static MethodHandle function(String name, MemoryLayout[] arguments, Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(JAVA_INT, arguments),
        options);
  }
}
