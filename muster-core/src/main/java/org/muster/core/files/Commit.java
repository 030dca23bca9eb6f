package org.muster.core.files;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * What remains of a durable change after some writes: the files and folders to sync, and the step
 * that follows. The writer leaves the sync to a {@link Committer}, so it holds no thread meanwhile,
 * and many changes can share one sync.
 *
 * @param ifSyncFails runs in place of {@code onceSynced}
 */
public record Commit(List<Path> unsynced, Step onceSynced, Fallback ifSyncFails) {
  /** Ends a change. */
  public static final Commit DONE = new Commit(List.of(), () -> Commit.DONE);

  /** Writes without syncing. If it throws, the change has failed. */
  public interface Step {
    Commit run() throws IOException;
  }

  /** Tries another way, or throws. */
  public interface Fallback {
    Commit run(IOException failure) throws IOException;
  }

  /** For a change that fails if the sync does. */
  public Commit(List<Path> unsynced, Step onceSynced) {
    this(
        unsynced,
        onceSynced,
        failure -> {
          throw failure;
        });
  }

  public boolean isDone() {
    return unsynced.isEmpty();
  }

  /** Finishes the change on this thread, with syncs of its own. It blocks. */
  public void finishAlone() throws IOException {
    for (Commit rest = this; !rest.isDone(); ) {
      rest = rest.syncAlone().run();
    }
  }

  private Step syncAlone() {
    try {
      for (Path path : unsynced) {
        DurableFiles.syncContent(path);
      }
      return onceSynced;
    } catch (IOException failure) {
      return () -> ifSyncFails.run(failure);
    }
  }
}
