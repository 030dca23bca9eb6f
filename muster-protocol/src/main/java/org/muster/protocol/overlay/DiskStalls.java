package org.muster.protocol.overlay;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;

/**
 * Knows which peers have a <em>stalled</em> disk: one that has completed no write for seconds. Such
 * a peer answers probes, so the failure detector never suspects it, but it can log, contribute and
 * store nothing. It says so itself, in all its frames, and others then treat it like a stopped one:
 * they neither wait for it nor give it roles, but they count it if it recovers in time.
 */
public final class DiskStalls {
  /** Sites that share a disk find its stall at about the same time, and need to hear of that. */
  private static final long HEARING_MILLIS = 1_000;

  private final String self;
  private final Loop loop;
  private final Supplier<List<String>> sitesInReach;
  private final Runnable tellAll;
  private final Set<String> stalled = new HashSet<>();
  private final Set<Runnable> listeners = new LinkedHashSet<>();
  private Cancellable hearing = Cancellable.NOTHING;
  private boolean hasHeardOthers;

  DiskStalls(String self, Loop loop, Supplier<List<String>> sitesInReach, Runnable tellAll) {
    this.self = self;
    this.loop = loop;
    this.sitesInReach = sitesInReach;
    this.tellAll = tellAll;
  }

  /** Records what this peer has found of its own disk. */
  public void setOwn(boolean isStalled) {
    if (isStalled != isStalledHere()) {
      hearing.cancel();
      hasHeardOthers = false;
      hearing = isStalled ? loop.schedule(HEARING_MILLIS, this::heardOthers) : Cancellable.NOTHING;
      told(self, isStalled);
      tellAll.run();
    }
  }

  public boolean isStalledHere() {
    return isStalled(self);
  }

  /** By the site's own last word. */
  public boolean isStalled(String site) {
    return stalled.contains(site);
  }

  /** Whether this peer's disk is stalled, and most others are not, so they can take its roles. */
  public boolean mustGiveUpRoles() {
    if (!hasHeardOthers) {
      return false;
    }
    List<String> others = sitesInReach.get();
    return 2 * others.stream().filter(stalled::contains).count() < others.size();
  }

  /** Runs the listener soon after any of the above may have changed, until that is cancelled. */
  public Cancellable watch(Runnable listener) {
    listeners.add(listener);
    return () -> listeners.remove(listener);
  }

  /** What the site's newest frame has said. */
  void told(String site, boolean isStalled) {
    if (isStalled ? stalled.add(site) : stalled.remove(site)) {
      changed();
    }
  }

  private void heardOthers() {
    hasHeardOthers = true;
    changed();
  }

  private void changed() {
    loop.execute(() -> List.copyOf(listeners).forEach(Runnable::run));
  }
}
