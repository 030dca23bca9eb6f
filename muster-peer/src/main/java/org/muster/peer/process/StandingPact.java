package org.muster.peer.process;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import org.muster.core.runtime.Loop;
import org.muster.peer.api.LocalAnswer;
import org.muster.peer.api.Questions;
import org.muster.peer.api.Questions.Question;
import org.muster.peer.api.Verdict;
import org.muster.peer.policy.Meters;
import org.muster.peer.standing.Pact;
import org.muster.protocol.ProtocolStack;

/** Lets standing questions ask through this peer, and tells them what each question cost. */
record StandingPact(String site, Loop loop, ProtocolStack stack, Meters meters, Questions questions)
    implements Pact {
  @Override
  public boolean isReady() {
    return CompletableFuture.supplyAsync(stack::isReady, loop::execute).join();
  }

  @Override
  public Result ask(Question question, Predicate<ByteString> isWorthStoring)
      throws InterruptedException, ExecutionException {
    if (question.isLocal()) {
      return askLocally(question, isWorthStoring);
    }
    var tick = new Meters.Tick(site, question.analyst(), question.asOfMillis());
    loop.execute(() -> meters.start(tick));
    CompletableFuture<Verdict> verdict = questions.askAndStoreIf(question, isWorthStoring);
    try {
      return verdict.thenApplyAsync(ending -> result(tick, ending), loop::execute).get();
    } finally {
      verdict.cancel(false);
      loop.execute(() -> meters.stop(tick));
    }
  }

  private Result askLocally(Question question, Predicate<ByteString> reader)
      throws InterruptedException, ExecutionException {
    CompletableFuture<Verdict> pending = questions.ask(question);
    try {
      Verdict verdict = pending.get();
      if (verdict instanceof Verdict.Local(LocalAnswer answer)) {
        var _ = reader.test(answer.read(0));
        return new Result(new Verdict.Unstored(), 0, 0);
      }
      return new Result(verdict, 0, 0);
    } finally {
      pending.cancel(false);
    }
  }

  private Result result(Meters.Tick tick, Verdict verdict) {
    return new Result(verdict, meters.stop(tick), stack.overlay().roster().members().size());
  }
}
