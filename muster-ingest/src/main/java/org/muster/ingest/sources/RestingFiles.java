package org.muster.ingest.sources;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.Closeable;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * Keeps open the {@link WritableFiles} of a pattern's log while it has no follower. A file for
 * which the site has no descriptor to spare stays closed, and leaves a gap if it is deleted.
 */
final class RestingFiles implements Closeable {
  private final Semaphore descriptors;
  private final List<FileHandle> files = new ArrayList<>();
  private long size;

  RestingFiles(Semaphore descriptors) {
    this.descriptors = descriptors;
  }

  /** Half of the process's descriptors are left to its links, its clients and its store. */
  static Semaphore descriptorsOfASite() {
    long limit =
        ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
            .getMaxFileDescriptorCount();
    return new Semaphore(Math.clamp(limit / 2, 0, Integer.MAX_VALUE));
  }

  boolean isEmpty() {
    return files.isEmpty();
  }

  void keep(List<Path> paths) {
    for (Path path : paths) {
      if (descriptors.availablePermits() > 0) {
        try {
          FileHandle.ifThere(path).ifPresent(this::keep);
        } catch (IOException staysClosed) {
          // The log's next follower reports the cause, and leaves a gap if the file is gone.
        }
      }
    }
  }

  private void keep(FileHandle file) {
    if (descriptors.tryAcquire()) {
      files.add(file);
    } else {
      file.close();
    }
  }

  /** Returns whether an earlier file has grown. It may lie where no listing shows it. */
  boolean haveChanged(Path live) throws IOException {
    long before = size;
    size = 0;
    for (FileHandle file : files) {
      size += file.locate().equals(live) ? 0 : file.size();
    }
    return size != before;
  }

  /** The caller must close them. */
  List<FileHandle> handOver() {
    List<FileHandle> all = List.copyOf(files);
    files.clear();
    descriptors.release(all.size());
    return all;
  }

  @Override
  public void close() {
    handOver().forEach(FileHandle::close);
  }
}
