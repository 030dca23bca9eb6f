package org.muster.protocol.answers;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Scope;
import org.muster.protocol.answers.wire.Copy;
import org.muster.protocol.answers.wire.CopyRequest;
import org.muster.protocol.overlay.Calls;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Procedure;
import org.muster.protocol.overlay.ReplyListener;

/**
 * Asks sites for a copy, in the given order, until one has a sound one. It starts with one site, as
 * that is nearly always enough, and asks two more for each that fails it or keeps it waiting.
 */
final class Lookup implements Cancellable {
  private static final long HEDGE_MILLIS = 300;

  private final Overlay overlay;
  private final Procedure<CopyRequest, Copy> procedure;
  private final CopyRequest request;
  private final Predicate<ByteString> isSound;
  private final Consumer<Optional<ByteString>> done;
  private final Queue<String> unasked = new ArrayDeque<>();
  private final Scope scope = new Scope();
  private int awaited;

  /** Soundness is tested off the loop. */
  Lookup(
      Overlay overlay,
      Procedure<CopyRequest, Copy> procedure,
      String locator,
      Predicate<ByteString> isSound,
      Consumer<Optional<ByteString>> done) {
    this.overlay = overlay;
    this.procedure = procedure;
    this.request = CopyRequest.newBuilder().setLocator(locator).build();
    this.isSound = isSound;
    this.done = done;
  }

  Lookup start(List<String> sites) {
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
      scope.add(
          overlay
              .calls()
              .call(unasked.remove(), procedure, request, Calls.BACKGROUND - 1, new Source()));
    }
    if (awaited == 0) {
      finish(Optional.empty());
    }
  }

  private void finish(Optional<ByteString> ciphertext) {
    if (!scope.isCancelled()) {
      scope.cancel();
      done.accept(ciphertext);
    }
  }

  private final class Source implements ReplyListener<Copy> {
    private boolean givenUp;

    @Override
    public void replied(Copy copy) {
      ByteString ciphertext = copy.getCiphertext();
      if (ciphertext.isEmpty()) {
        silent();
        return;
      }
      overlay
          .loop()
          .offload(
              () -> isSound.test(ciphertext),
              sound -> {
                if (sound) {
                  finish(Optional.of(ciphertext));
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
