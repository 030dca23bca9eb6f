package org.muster.protocol.answers;

import com.google.protobuf.MessageLite;
import java.util.Optional;
import java.util.function.Consumer;
import org.muster.core.runtime.Scope;
import org.muster.protocol.dht.Dht;
import org.muster.protocol.overlay.Calls;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Procedure;
import org.muster.protocol.overlay.ReplyListener;

/** Calls that no query waits for. Each gives way to other traffic, and ends in a bounded time. */
record BackgroundCalls(Overlay overlay) {
  private static final long LONGEST_MILLIS = 20_000;

  /** The time limit for fetching a copy, which may be large. */
  private static final long LONGEST_FETCH_MILLIS = 120_000;

  /**
   * Makes a call, whose result is empty if the site comes under suspicion. A site that keeps its
   * link up and never replies is not suspected, so there is a limit on the time too.
   */
  <Q extends MessageLite, R extends MessageLite> void call(
      String site, Procedure<Q, R> procedure, Q request, Consumer<Optional<R>> done) {
    Scope call = new Scope();
    var listener =
        new ReplyListener<R>() {
          @Override
          public void replied(R reply) {
            call.cancel();
            done.accept(Optional.of(reply));
          }

          @Override
          public void silent() {
            call.cancel();
            done.accept(Optional.empty());
          }
        };
    call.add(Dht.of(overlay).call(site, procedure, request, Calls.BACKGROUND, listener));
    long limit = procedure.equals(AnswerProcedures.GET) ? LONGEST_FETCH_MILLIS : LONGEST_MILLIS;
    call.add(overlay.loop().schedule(limit, listener::silent));
  }
}
