package org.muster.peer.process;

import com.google.protobuf.ByteString;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.muster.core.query.Progress;
import org.muster.peer.api.Questions;
import org.muster.peer.api.Verdict;
import org.muster.sql.InvalidQueryException;

/** Keeps a local question at this site, and sends any other to the pact. */
record RoutedQuestions(LocalInquiry.Site site, Questions pact) implements Questions {
  @Override
  public CompletableFuture<Verdict> ask(Question question) {
    return question.isLocal() ? site.ask(question) : pact.ask(question);
  }

  @Override
  public CompletableFuture<Verdict> ask(Question question, Consumer<Progress> watcher) {
    return question.isLocal() ? site.ask(question) : pact.ask(question, watcher);
  }

  @Override
  public CompletableFuture<Verdict> askAndStoreIf(Question question, Predicate<ByteString> test) {
    return question.isLocal()
        ? CompletableFuture.completedFuture(
            new Verdict.Invalid(new InvalidQueryException(LOCAL_CANNOT_STAND)))
        : pact.askAndStoreIf(question, test);
  }

  @Override
  public boolean isAnswerId(String text) {
    return pact.isAnswerId(text);
  }

  @Override
  public CompletableFuture<Optional<ByteString>> fetch(String id) {
    return pact.fetch(id);
  }
}
