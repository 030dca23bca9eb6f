package org.muster.core.runtime;

import java.util.ArrayList;
import java.util.List;

/**
 * A group of timers, calls and other work that are cancelled together. Anything that is added after
 * that is cancelled at once.
 */
public final class Scope implements Cancellable {
  private final List<Cancellable> members = new ArrayList<>();
  private boolean cancelled;

  public void add(Cancellable member) {
    if (cancelled) {
      member.cancel();
    } else {
      members.add(member);
    }
  }

  public boolean isCancelled() {
    return cancelled;
  }

  @Override
  public void cancel() {
    if (!cancelled) {
      cancelled = true;
      members.forEach(Cancellable::cancel);
      members.clear();
    }
  }
}
