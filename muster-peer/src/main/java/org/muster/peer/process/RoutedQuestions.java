package org.muster.peer.process;

import com.google.protobuf.ByteString;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.muster.core.memory.NoRoomException;
import org.muster.core.query.Progress;
import org.muster.peer.api.OpenQuestions;
import org.muster.peer.api.Questions;
import org.muster.peer.api.Verdict;
import org.muster.sql.InvalidQueryException;

/** Keeps a local question at this site, and sends any other to the pact. */
record RoutedQuestions(LocalInquiry.Site site, Questions pact, EarlierAnswers earlier)
    implements Questions {
  @Override
  public CompletableFuture<Verdict> ask(Question question) {
    return inRoom(question, question.isLocal() ? site::ask : pact::ask);
  }

  @Override
  public CompletableFuture<Verdict> ask(Question question, Consumer<Progress> watcher) {
    return inRoom(question, question.isLocal() ? site::ask : whole -> pact.ask(whole, watcher));
  }

  @Override
  public CompletableFuture<Verdict> askAndStoreIf(Question question, Predicate<ByteString> test) {
    Optional<String> why = question.whyItCannotStand();
    if (why.isPresent()) {
      return CompletableFuture.completedFuture(
          new Verdict.Invalid(new InvalidQueryException(why.get())));
    }
    return inRoom(question, whole -> pact.askAndStoreIf(whole, test));
  }

  @Override
  public boolean isAnswerId(String text) {
    return pact.isAnswerId(text);
  }

  @Override
  public <T> CompletableFuture<Optional<T>> fetch(
      String id, Executor threads, Function<ByteString, T> reader) {
    return pact.fetch(id, threads, reader);
  }

  private CompletableFuture<Verdict> inRoom(
      Question question, Function<Question, CompletableFuture<Verdict>> ask) {
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    try {
      OpenQuestions.OF_THIS_PROCESS.hold(question.lists(), question.bytesBesideLists(), ended);
      CompletableFuture<Verdict> verdict = earlier.attachAndAsk(question, ask);
      var _ = verdict.whenComplete((_, _) -> ended.complete(true));
      return verdict;
    } catch (NoRoomException full) {
      ended.complete(true);
      return CompletableFuture.completedFuture(
          new Verdict.Overloaded(String.valueOf(full.getMessage())));
    } catch (RuntimeException bug) {
      ended.complete(true);
      throw bug;
    }
  }
}
