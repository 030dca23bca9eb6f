package org.muster.peer.process;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.muster.core.query.PackedAnswer;
import org.muster.core.runtime.Loop;
import org.muster.core.runtime.Scope;
import org.muster.peer.http.HttpException;
import org.muster.protocol.ProtocolStack;
import org.muster.protocol.answers.AnswerCodec;

/** Unpacks answers within the memory that a peer has for their texts. */
record AnswerOpener(Loop loop, ProtocolStack stack, SharedResources resources) {
  /**
   * Waits on the loop for room for an answer's text, and then uses the text on one of those
   * threads. Nothing is done once the result is complete, and it is told of any failure.
   */
  void open(
      PackedAnswer answer,
      Executor threads,
      CompletableFuture<?> result,
      Consumer<ByteString> use) {
    if (!resources.limits.canOpen(answer)) {
      result.completeExceptionally(
          new HttpException(
              413,
              "too_large",
              "This peer has too little memory for that answer. Fetch it at one with 1g or more."));
      return;
    }
    Scope room = new Scope();
    AtomicBoolean hasStarted = new AtomicBoolean();
    Runnable work =
        () -> {
          if (!result.isDone()) {
            use.accept(AnswerCodec.open(answer));
          }
        };
    Runnable start =
        () -> {
          hasStarted.set(true);
          var _ =
              CompletableFuture.completedFuture(null)
                  .thenRunAsync(work, threads)
                  .whenComplete(
                      (_, trouble) -> {
                        loop.execute(room::cancel);
                        if (trouble != null) {
                          result.completeExceptionally(trouble);
                        }
                      });
        };
    room.add(stack.makeRoomToOpen(answer, start));
    if (!hasStarted.get()) {
      var _ =
          result.whenCompleteAsync(
              (_, _) -> {
                if (!hasStarted.get()) {
                  room.cancel();
                }
              },
              loop::execute);
    }
  }
}
