package org.muster.runtime.transport;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.transport.Frame;

/**
 * Keeps a second run of a site out of a link, for as long as the first run answers.
 *
 * <p>The first run is summoned. After a restart its machine resets the connection, which takes no
 * longer than the second run's first frame does. If the first run replies, the two are twins. The
 * fence then passes their challenges and claims to each other, on which one of them stops ({@link
 * Run}).
 */
final class Fence {
  /** A run whose machine has not even acknowledged the summons by then is taken for gone. */
  static final long SILENCE_MILLIS = 1_000;

  /** A start sends a few small requests. Any beyond these are dropped, and get sent again. */
  private static final int MOST_HELD_BYTES = 256 << 10;

  private static final int MOST_HELD_FRAMES = 256;

  private final Loop loop;
  private final Connection first;
  private final List<Frame> held = new ArrayList<>();
  private long heldBytes;
  private Cancellable timer;
  private boolean firstWasHeard;
  private @Nullable Contest challengeOfFirst;

  /** Null between two dials of the second run, which do not give the first any more time. */
  private @Nullable Connection second;

  /**
   * @param expired runs if both runs are still there when their contest should have ended
   */
  Fence(Loop loop, Connection first, Runnable expired) {
    this.loop = loop;
    this.first = first;
    summon(first);
    timer = loop.schedule(SILENCE_MILLIS, () -> dropFirstIfSilent(expired));
  }

  private static void summon(Connection run) {
    run.say(Contest.newBuilder().setSummons(true).build());
  }

  /** A paused process still exists, and would be a twin when it went on. */
  private void dropFirstIfSilent(Runnable expired) {
    if (firstWasHeard || first.isAcknowledged()) {
      timer = loop.schedule(Run.CHALLENGE_MILLIS, expired);
    } else {
      first.ended();
    }
  }

  boolean protects(Connection connection) {
    return connection == first;
  }

  boolean holds(Connection connection) {
    return connection == second;
  }

  /** Takes a connection of another run than the first, in place of any earlier one. */
  void hold(Connection connection) {
    dropSecond();
    second = connection;
    introduce();
  }

  void dropSecond() {
    if (second != null) {
      second.close();
      second = null;
    }
    held.clear();
    heldBytes = 0;
  }

  /** Sees all that the link reads, and keeps the second run's frames in case it is let in. */
  void read(Connection from, @Nullable Frame frame) {
    if (!holds(from)) {
      firstWasHeard = true;
    } else if (frame != null) {
      heldBytes += frame.getSerializedSize();
      if (heldBytes <= MOST_HELD_BYTES && held.size() < MOST_HELD_FRAMES) {
        held.add(frame);
      }
    }
  }

  /** Passes one run's challenge or claim to the other. */
  void pass(Connection from, Contest message) {
    Contest passed =
        message.hasClaim()
            ? Contest.newBuilder().setTwinsClaim(message.getClaim()).build()
            : Contest.newBuilder().setTwinsChallenge(message.getChallenge()).build();
    if (holds(from)) {
      first.say(passed);
    } else if (message.hasChallenge()) {
      firstWasHeard = true;
      challengeOfFirst = passed;
      introduce();
    } else if (second != null) {
      second.say(passed);
    }
  }

  private void introduce() {
    if (second != null && challengeOfFirst != null) {
      summon(second);
      second.say(challengeOfFirst);
    }
  }

  /** Gives the link to the second run, if that is still there, since the first has gone. */
  void openInto(Link link) {
    timer.cancel();
    Connection heir = second;
    if (heir != null) {
      link.add(heir);
      link.read(heir, null);
      held.forEach(frame -> link.read(heir, frame));
    }
  }

  void close() {
    timer.cancel();
    dropSecond();
  }
}
