package org.muster.protocol.membership;

import com.google.protobuf.MessageLite;
import java.util.function.Consumer;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.overlay.Calls;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Procedure;
import org.muster.protocol.overlay.ReplyListener;

/** A call that is given up when its callee falls silent, or takes absurdly long. */
final class Attempt<R> implements ReplyListener<R>, Cancellable {
  private static final long LONGEST_MILLIS = 45_000;

  private final Consumer<R> replied;
  private final Runnable failed;
  private Cancellable call = Cancellable.NOTHING;
  private Cancellable timer = Cancellable.NOTHING;

  private Attempt(Consumer<R> replied, Runnable failed) {
    this.replied = replied;
    this.failed = failed;
  }

  static <Q extends MessageLite, R extends MessageLite> Cancellable call(
      Overlay overlay,
      String site,
      Procedure<Q, R> procedure,
      Q request,
      Consumer<R> replied,
      Runnable failed) {
    Attempt<R> attempt = new Attempt<>(replied, failed);
    attempt.call = overlay.calls().call(site, procedure, request, Calls.URGENT, attempt);
    attempt.timer = overlay.loop().schedule(LONGEST_MILLIS, attempt::silent);
    return attempt;
  }

  @Override
  public void replied(R reply) {
    timer.cancel();
    replied.accept(reply);
  }

  @Override
  public void silent() {
    cancel();
    failed.run();
  }

  @Override
  public void cancel() {
    call.cancel();
    timer.cancel();
  }
}
