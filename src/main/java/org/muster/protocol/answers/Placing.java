package org.muster.protocol.answers;

import java.util.HashSet;
import java.util.Set;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Scope;
import org.muster.protocol.answers.wire.Copy;
import org.muster.protocol.answers.wire.Kept;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.ReplyListener;

/**
 * Puts a new answer on its keepers' disks. The next nearest member stands in for one that is silent
 * or full. More are asked than have to succeed, so a few slow disks delay nobody.
 */
final class Placing implements Cancellable {
  private static final long RETRY_GAP_MILLIS = 700;

  /** How long the last copies get once the answer is safe. Repair sees to any that are left. */
  private static final long AFTERMATH_MILLIS = 5_000;

  private final Overlay overlay;
  private final Keepers keepers;
  private final Copy copy;
  private final long order;
  private final Runnable onSafe;
  private final Scope scope = new Scope();
  private final Set<String> asked = new HashSet<>();
  private final Set<String> hopedFor = new HashSet<>();
  private int stored;
  private boolean safe;

  Placing(Overlay overlay, Keepers keepers, Copy copy, long order, Runnable onSafe) {
    this.overlay = overlay;
    this.keepers = keepers;
    this.copy = copy;
    this.order = order;
    this.onSafe = onSafe;
  }

  void start() {
    if (!safe) {
      scope.add(overlay.loop().schedule(RETRY_GAP_MILLIS, this::start));
      askMore();
    }
  }

  @Override
  public void cancel() {
    if (!safe) {
      scope.cancel();
    }
  }

  private void askMore() {
    int shelf = Keepers.shelfOf(copy.getLocator());
    int members = overlay.roster().members().size();
    for (int count = Keepers.COPIES;
        isShort() && count < 2 * Math.max(members, Keepers.COPIES);
        count *= 2) {
      for (String site : keepers.nearest(shelf, count)) {
        if (isShort() && !overlay.liveness().suspects(site) && asked.add(site)) {
          hopedFor.add(site);
          scope.add(
              overlay.calls().call(site, AnswerProcedures.KEEP, copy, order, new Keeper(site)));
        }
      }
    }
  }

  private boolean isShort() {
    return !safe && stored + hopedFor.size() < Keepers.COPIES;
  }

  private final class Keeper implements ReplyListener<Kept> {
    private final String site;

    Keeper(String site) {
      this.site = site;
    }

    @Override
    public void replied(Kept kept) {
      hopedFor.remove(site);
      if (!kept.getStored()) {
        askMore();
      } else if (++stored >= keepers.safeCopies() && !safe) {
        safe = true;
        scope.add(overlay.loop().schedule(AFTERMATH_MILLIS, scope::cancel));
        onSafe.run();
      }
    }

    @Override
    public void silent() {
      hopedFor.remove(site);
      askMore();
    }
  }
}
