package org.muster.core.files;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;

/** Makes writes to one file system durable. Every method blocks. Tests put a model in its place. */
public interface Syncer {
  /** Syncs a file's content, or the names in a folder. */
  void sync(Path path) throws IOException;

  /**
   * Syncs them all at once, if that is cheaper than one by one. After {@code false} each must still
   * be synced, which also shows whose write has failed.
   */
  boolean trySyncTogether(Collection<Path> paths);
}
