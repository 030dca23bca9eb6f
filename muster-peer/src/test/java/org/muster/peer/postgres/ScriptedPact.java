package org.muster.peer.postgres;

import com.google.protobuf.ByteString;
import java.util.Optional;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.muster.core.query.Progress;
import org.muster.peer.api.Questions;
import org.muster.peer.api.Verdict;
import org.muster.sql.InvalidQueryException;

/** Gives one answer, with a value of every type, to any question but "slow", which never ends. */
final class ScriptedPact implements Questions {
  /** Only an answer whose ID has the real form can be read as a table. */
  static final String READABLE_ID = "a11ce0a11ce0a11ce0a11ce0a11ce0a11ce0a11c";

  private static final ByteString ANSWER =
      ByteString.copyFromUtf8(
          """
          {"id": "answer-1", "query": "01", "asked_by": "a", "sql": "",
           "as_of": "2027-01-04T13:00:00.000Z",
           "columns": [
             {"name": "yes", "type": "boolean"}, {"name": "port", "type": "integer"},
             {"name": "count", "type": "bigint"}, {"name": "total", "type": "numeric"},
             {"name": "mean", "type": "double precision"}, {"name": "rule", "type": "text"},
             {"name": "ts", "type": "timestamp"}, {"name": "day", "type": "date"},
             {"name": "ip", "type": "inet"}, {"name": "net", "type": "cidr"}],
           "rows": [
             [true, 443, 9007199254740993, 170141183460469231731687303715884105727, 0.1, "é'",
              "2027-01-04T12:59:58.120Z", "2027-01-04", "2001:db8::1", "203.0.113.0/24"],
             [false, -1, 0, -0.00012300, 1.5e300, "", "1999-12-31T23:59:59.000Z", "1999-12-31",
              "192.0.2.1", "2001:db8::/48"],
             [null, null, null, 10000, null, null, null, null, null, null]],
           "manifest": {"members": 3, "root": {"site": "a", "key": "", "signature": ""}, "seals": [],
             "covered": [
               {"site": "a", "snapshot": "01", "sequence": 4,
                "newest_record": "2027-01-04T12:59:58.120Z", "retained_from": null},
               {"site": "b", "snapshot": "02", "sequence": 0,
                "newest_record": null, "retained_from": null}],
             "missing": [{"site": "c", "reason": "late"}]}}
          """);

  final BlockingDeque<Question> asked = new LinkedBlockingDeque<>();
  final CompletableFuture<Verdict> slow = new CompletableFuture<>();
  volatile Executor fetches = Runnable::run;

  @Override
  public CompletableFuture<Verdict> ask(Question question) {
    if (question.sql().matches("(?is)\\s*(sett|ste|selec|muster)\\b.*")) {
      return CompletableFuture.completedFuture(
          new Verdict.Invalid(new InvalidQueryException("syntax error")));
    }
    asked.add(question);
    if (question.sql().contains("large")) {
      String large = ANSWER.toStringUtf8().replace("é", "x".repeat(2 << 20));
      return CompletableFuture.completedFuture(
          new Verdict.Answered(ByteString.copyFromUtf8(large)));
    }
    return question.sql().contains("slow")
        ? slow
        : CompletableFuture.completedFuture(new Verdict.Answered(ANSWER));
  }

  @Override
  public CompletableFuture<Verdict> ask(Question question, Consumer<Progress> watcher) {
    return ask(question);
  }

  @Override
  public CompletableFuture<Verdict> askAndStoreIf(Question question, Predicate<ByteString> test) {
    return test.test(ANSWER)
        ? ask(question)
        : CompletableFuture.completedFuture(new Verdict.Unstored());
  }

  @Override
  public boolean isAnswerId(String text) {
    return text.startsWith("answer") || text.equals(READABLE_ID);
  }

  @Override
  public <T> CompletableFuture<Optional<T>> fetch(
      String id, Executor threads, Function<ByteString, T> reader) {
    return textOf(id).thenApplyAsync(text -> text.map(reader), fetches);
  }

  private CompletableFuture<Optional<ByteString>> textOf(String id) {
    if (id.equals(READABLE_ID)) {
      String json = ANSWER.toStringUtf8().replace("answer-1", id).replaceAll("[0-9]{39}", "1");
      return CompletableFuture.completedFuture(Optional.of(ByteString.copyFromUtf8(json)));
    }
    if (id.equals("answer-of-text")) {
      String json = ANSWER.toStringUtf8().replace("bigint", "text");
      return CompletableFuture.completedFuture(Optional.of(ByteString.copyFromUtf8(json)));
    }
    return CompletableFuture.completedFuture(
        Optional.of(ANSWER).filter(_ -> id.equals("answer-1")));
  }
}
