package org.muster.peer.saved;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.muster.peer.api.ForwardingQuestions;
import org.muster.peer.api.Questions;
import org.muster.peer.api.Verdict;

/** Asks questions, and notes each answer in the site's history before its client gets it. */
public final class RecordedQuestions extends ForwardingQuestions {
  private final AnswerHistory history;

  public RecordedQuestions(Questions questions, AnswerHistory history) {
    super(questions);
    this.history = history;
  }

  @Override
  protected CompletableFuture<Verdict> around(
      Question question, Function<Question, CompletableFuture<Verdict>> ask) {
    CompletableFuture<Verdict> pending = ask.apply(question);
    CompletableFuture<Verdict> recorded =
        pending.thenApply(
            verdict -> {
              if (verdict instanceof Verdict.Answered(ByteString json)) {
                history.note(question, json);
              }
              return verdict;
            });
    // Cancelling the future that the client holds must still cancel the query.
    var _ = recorded.whenComplete((_, _) -> pending.cancel(false));
    return recorded;
  }
}
