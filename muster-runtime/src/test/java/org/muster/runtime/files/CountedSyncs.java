package org.muster.runtime.files;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.muster.core.files.Syncer;

/** Only lists the syncs that it is asked for. */
final class CountedSyncs implements Syncer {
  final List<Set<Path>> syncs = new ArrayList<>();

  /** Each fails once, as on Linux. */
  final Set<Path> failing = new HashSet<>();

  Runnable duringSync = () -> {};
  private final int mostOneByOne;

  CountedSyncs(int mostOneByOne) {
    this.mostOneByOne = mostOneByOne;
  }

  @Override
  public void sync(Path path) throws IOException {
    syncs.add(Set.of(path));
    duringSync.run();
    if (failing.remove(path)) {
      throw new IOException("Input/output error");
    }
  }

  @Override
  public boolean trySyncTogether(Collection<Path> paths) {
    if (paths.size() <= mostOneByOne || !failing.isEmpty()) {
      return false;
    }
    syncs.add(Set.copyOf(paths));
    duringSync.run();
    return true;
  }
}
