package org.muster.peer.process;

import java.util.concurrent.CompletableFuture;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.protocol.ProtocolStack;

/** Adds every site that is ready by now to this peer's roster. Any thread may ask for that. */
interface RollCall {
  /** Completes once a majority has replied, or never if the question's verdict comes first. */
  CompletableFuture<?> hold(CompletableFuture<?> verdict);

  static RollCall of(ProtocolStack stack) {
    Loop loop = stack.overlay().loop();
    return verdict -> {
      CompletableFuture<Boolean> held = new CompletableFuture<>();
      loop.execute(
          () -> {
            Cancellable call = stack.membership().learnOfReadySites(() -> held.complete(true));
            var _ = verdict.whenComplete((_, _) -> loop.execute(call::cancel));
          });
      return held;
    };
  }
}
