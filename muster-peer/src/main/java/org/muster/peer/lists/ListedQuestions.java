package org.muster.peer.lists;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.muster.core.query.Progress;
import org.muster.peer.api.Questions;
import org.muster.peer.api.Verdict;
import org.muster.sql.InvalidQueryException;
import org.muster.sql.lists.AttachedList;

/** Asks questions with the site's named lists that they read, from whichever port they come. */
public record ListedQuestions(Questions questions, NamedLists lists) implements Questions {
  @Override
  public CompletableFuture<Verdict> ask(Question question) {
    return withLists(question, questions::ask);
  }

  @Override
  public CompletableFuture<Verdict> ask(Question question, Consumer<Progress> watcher) {
    return withLists(question, whole -> questions.ask(whole, watcher));
  }

  @Override
  public CompletableFuture<Verdict> askAndStoreIf(Question question, Predicate<ByteString> test) {
    return withLists(question, whole -> questions.askAndStoreIf(whole, test));
  }

  @Override
  public List<AttachedList> namedListsIn(String sql) {
    return lists.readBy(sql, List.of()).stream().map(NamedList::content).toList();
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

  private CompletableFuture<Verdict> withLists(
      Question question, Function<Question, CompletableFuture<Verdict>> ask) {
    Question whole;
    try {
      whole = lists.attachTo(question);
    } catch (InvalidQueryException restricted) {
      return CompletableFuture.completedFuture(new Verdict.Invalid(restricted));
    }
    return ask.apply(whole);
  }
}
