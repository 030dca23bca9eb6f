package org.muster.peer.api;

import com.google.protobuf.ByteString;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.muster.core.query.Progress;

/** A layer that does one thing around every way of asking, and passes fetches straight on. */
public abstract class ForwardingQuestions implements Questions {
  private final Questions next;

  protected ForwardingQuestions(Questions next) {
    this.next = next;
  }

  /** Cancelling the returned future must cancel the one that {@code ask} gave. */
  protected abstract CompletableFuture<Verdict> around(
      Question question, Function<Question, CompletableFuture<Verdict>> ask);

  @Override
  public final CompletableFuture<Verdict> ask(Question question) {
    return around(question, next::ask);
  }

  @Override
  public final CompletableFuture<Verdict> ask(Question question, Consumer<Progress> watcher) {
    return around(question, passed -> next.ask(passed, watcher));
  }

  @Override
  public final CompletableFuture<Verdict> askAndStoreIf(
      Question question, Predicate<ByteString> test) {
    return around(question, passed -> next.askAndStoreIf(passed, test));
  }

  @Override
  public final boolean isAnswerId(String text) {
    return next.isAnswerId(text);
  }

  @Override
  public final <T> CompletableFuture<Optional<T>> fetch(
      String id, Executor threads, Function<ByteString, T> reader) {
    return next.fetch(id, threads, reader);
  }
}
