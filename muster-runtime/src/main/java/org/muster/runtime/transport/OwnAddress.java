package org.muster.runtime.transport;

import java.util.Optional;
import java.util.function.Consumer;
import org.muster.core.roster.Member;
import org.muster.core.runtime.Cancellable;
import org.muster.runtime.loop.NettyLoop;

/**
 * Finds out whether another process with this site's key listens at the site's address in the
 * roster. That one is the site, and this one is a copy or has been left behind by a move.
 *
 * <p>The peer dials that address until it reaches itself there, and again when the address changes.
 * One that cannot reach itself, as behind NAT, goes on dialling. Use it on the loop.
 */
public final class OwnAddress implements Cancellable {
  private static final long DIAL_EVERY_MILLIS = 5_000;

  private final NettyLoop loop;
  private final HostNames names;
  private final Handshaker handshaker;
  private final LinkSettings settings;
  private final Consumer<String> taken;
  private Cancellable next = Cancellable.NOTHING;
  private Optional<String> address = Optional.empty();
  private long triedUntil;
  private boolean hasReachedItself;
  private boolean isOver;

  /**
   * @param taken is given the address if another process has proved the site's key there
   */
  OwnAddress(
      NettyLoop loop,
      HostNames names,
      Handshaker handshaker,
      LinkSettings settings,
      Consumer<String> taken) {
    this.loop = loop;
    this.names = names;
    this.handshaker = handshaker;
    this.settings = settings;
    this.taken = taken;
  }

  void start() {
    handshaker.credentials().directory().onChange(() -> loop.execute(this::followRoster));
    followRoster();
  }

  /** Whether the first dial of the address that is listed now has neither ended nor hung. */
  public boolean isBeingTried() {
    return !listed().equals(address) || loop.now() < triedUntil;
  }

  /** Whether this process has reached itself at the address that is listed now. */
  public boolean leadsHere() {
    return hasReachedItself && listed().equals(address);
  }

  private Optional<String> listed() {
    Credentials credentials = handshaker.credentials();
    return credentials.roster().find(credentials.site()).map(Member::address);
  }

  private void followRoster() {
    Optional<String> listed = listed();
    if (!isOver && !listed.equals(address)) {
      address = listed;
      hasReachedItself = false;
      triedUntil = loop.now() + (listed.isPresent() ? DIAL_EVERY_MILLIS : 0);
      next.cancel();
      listed.ifPresent(this::dial);
    }
  }

  private void dial(String listed) {
    String site = handshaker.credentials().site();
    Dial dial = new Dial(loop, names, handshaker, settings, site, result -> ended(listed, result));
    next = dial;
    dial.start(listed);
  }

  private void ended(String listed, Optional<AuthenticatedSocket> result) {
    triedUntil = loop.now();
    if (result.isEmpty()) {
      next = loop.schedule(DIAL_EVERY_MILLIS, () -> dial(listed));
    } else if (result.get().certificate().equals(handshaker.certificate())) {
      hasReachedItself = true;
    } else {
      taken.accept(listed);
    }
  }

  @Override
  public void cancel() {
    isOver = true;
    next.cancel();
  }
}
