package org.muster.ingest.sources;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Keeps a file readable wherever it is moved, and after it is deleted. It takes one descriptor, and
 * no buffer.
 */
final class FileHandle implements Closeable {
  static final Path DESCRIPTORS = Path.of("/proc/self/fd");

  private final int descriptor;
  private final Path link;
  private final long inode;
  private Path path;
  private boolean isClosed;

  FileHandle(Path file) throws IOException {
    descriptor = LinuxFiles.open(file);
    link = DESCRIPTORS.resolve(String.valueOf(descriptor));
    path = file.startsWith(DESCRIPTORS) ? link : file;
    try {
      inode = OpenLog.inodeOf(link);
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  static Optional<FileHandle> ifThere(Path file) throws IOException {
    try {
      return Files.isRegularFile(file) ? Optional.of(new FileHandle(file)) : Optional.empty();
    } catch (NoSuchFileException gone) {
      return Optional.empty();
    }
  }

  /** See {@link OpenLog#inode}. */
  long inode() {
    return inode;
  }

  long size() throws IOException {
    return Files.size(link);
  }

  /** Returns the file's present name or, if it is deleted, its descriptor's path. */
  Path locate() throws IOException {
    if (path.equals(link) || !OpenLog.hasInode(path, inode)) {
      Path name = Files.readSymbolicLink(link);
      path = OpenLog.hasInode(name, inode) ? name : link;
    }
    return path;
  }

  /** As of the last {@link #locate}. */
  boolean isDeleted() {
    return path.equals(link);
  }

  @Override
  public void close() {
    // The number may belong to another file after the first time.
    if (!isClosed) {
      isClosed = true;
      LinuxFiles.close(descriptor);
    }
  }
}
