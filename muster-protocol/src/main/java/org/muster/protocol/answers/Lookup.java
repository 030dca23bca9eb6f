package org.muster.protocol.answers;

import com.google.protobuf.MessageLite;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Scope;
import org.muster.protocol.dht.Dht;
import org.muster.protocol.overlay.Calls;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Procedure;
import org.muster.protocol.overlay.ReplyListener;

/**
 * Asks sites, in the given order, until one gives a valid reply. An empty reply is never valid. It
 * starts with one site, as that is nearly always enough, and asks two more for each that fails or
 * is slow.
 */
final class Lookup<Q extends MessageLite, R extends MessageLite> implements Cancellable {
  /** A valid reply, and the site that gave it. */
  record Reply<R>(String site, R body) {}

  private static final long HEDGE_MILLIS = 300;

  private final Overlay overlay;
  private final Procedure<Q, R> procedure;
  private final Q request;
  private final Predicate<R> isSound;
  private final Consumer<Optional<Reply<R>>> done;
  private final Queue<String> unasked = new ArrayDeque<>();
  private final Scope scope = new Scope();
  private int awaited;

  /** Prepares a lookup. The test of a reply's validity runs off the loop. */
  Lookup(
      Overlay overlay,
      Procedure<Q, R> procedure,
      Q request,
      Predicate<R> isSound,
      Consumer<Optional<Reply<R>>> done) {
    this.overlay = overlay;
    this.procedure = procedure;
    this.request = request;
    this.isSound = isSound;
    this.done = done;
  }

  Lookup<Q, R> start(List<String> sites) {
    unasked.addAll(sites);
    hedge();
    return this;
  }

  @Override
  public void cancel() {
    scope.cancel();
  }

  private void hedge() {
    if (!unasked.isEmpty()) {
      scope.add(overlay.loop().schedule(HEDGE_MILLIS, this::hedge));
    }
    ask(Math.max(1, 2 * awaited));
  }

  private void ask(int count) {
    for (int left = count; left > 0 && !unasked.isEmpty(); left--) {
      awaited++;
      String site = unasked.remove();
      scope.add(
          Dht.of(overlay).call(site, procedure, request, Calls.BACKGROUND - 1, new Source(site)));
    }
    if (awaited == 0) {
      finish(Optional.empty());
    }
  }

  private void finish(Optional<Reply<R>> reply) {
    if (!scope.isCancelled()) {
      scope.cancel();
      done.accept(reply);
    }
  }

  private final class Source implements ReplyListener<R> {
    private final String site;
    private boolean givenUp;

    Source(String site) {
      this.site = site;
    }

    @Override
    public void replied(R reply) {
      if (reply.getSerializedSize() == 0) {
        silent();
        return;
      }
      overlay
          .loop()
          .compute(
              () -> isSound.test(reply),
              sound -> {
                if (sound) {
                  finish(Optional.of(new Reply<>(site, reply)));
                } else {
                  silent();
                }
              });
    }

    @Override
    public void silent() {
      if (!givenUp && !scope.isCancelled()) {
        givenUp = true;
        awaited--;
        ask(2);
      }
    }
  }
}
