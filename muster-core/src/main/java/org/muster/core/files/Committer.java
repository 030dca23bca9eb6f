package org.muster.core.files;

import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;

/** Carries out durable changes to one file system, on a thread of its own. */
public interface Committer {
  /**
   * Begins a change, and returns at once. Changes that are under way together may end in any order.
   *
   * @param done hears why the change failed, or nothing once it is on the disk. It must not block
   */
  void commit(Commit.Step first, Consumer<Optional<IOException>> done);

  /** The same, for a change that may wait a moment for others to share its sync. */
  default void commitSoon(Commit.Step first, Consumer<Optional<IOException>> done) {
    commit(first, done);
  }
}
