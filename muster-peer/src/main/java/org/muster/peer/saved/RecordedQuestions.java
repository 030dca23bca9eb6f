package org.muster.peer.saved;

import com.google.protobuf.ByteString;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.muster.core.query.Progress;
import org.muster.peer.api.Questions;
import org.muster.peer.api.Verdict;

/** Asks questions, and notes each answer in the site's history before its client gets it. */
public final class RecordedQuestions implements Questions {
  private final Questions questions;
  private final AnswerHistory history;

  public RecordedQuestions(Questions questions, AnswerHistory history) {
    this.questions = questions;
    this.history = history;
  }

  @Override
  public CompletableFuture<Verdict> ask(Question question) {
    return record(question, questions.ask(question));
  }

  @Override
  public CompletableFuture<Verdict> ask(Question question, Consumer<Progress> watcher) {
    return record(question, questions.ask(question, watcher));
  }

  @Override
  public CompletableFuture<Verdict> askAndStoreIf(Question question, Predicate<ByteString> test) {
    return record(question, questions.askAndStoreIf(question, test));
  }

  @Override
  public boolean isAnswerId(String text) {
    return questions.isAnswerId(text);
  }

  @Override
  public <T> CompletableFuture<Optional<T>> fetch(
      String id, Executor threads, Function<ByteString, T> reader) {
    return questions.fetch(id, threads, reader);
  }

  private CompletableFuture<Verdict> record(Question question, CompletableFuture<Verdict> pending) {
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
