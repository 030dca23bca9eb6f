package org.muster.peer.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.muster.core.query.Audience;
import org.muster.core.query.Progress;
import org.muster.core.query.Terms;
import org.muster.core.roster.Roster;
import org.muster.peer.api.Questions;
import org.muster.peer.api.Verdict;
import org.muster.testkit.SeededPact;

class EarlierAnswersTest implements Questions {
  private final SeededPact pact = SeededPact.of(1);
  private final String kind = pact.roster().members().getFirst().kind();
  private final Roster grown =
      pact.roster()
          .with(List.of(pact.admit(SeededPact.plainDetails(1).toBuilder().setKind(kind).build())));
  private final List<Question> asked = new ArrayList<>();
  private Roster known = pact.roster();

  @Test
  void aNewcomerThatTheAskerHasMissedIsNotShownAnAnswer() {
    assertThat(askByKind(grown))
        .isInstanceOfSatisfying(
            Verdict.Invalid.class,
            invalid -> assertThat(invalid.toString()).contains("show it to others"));
    assertThat(asked).isEmpty();
  }

  @Test
  void norIsOneThatJoinsWhileTheQuestionRuns() {
    assertThat(askByKind(known)).isInstanceOf(Verdict.Unstored.class);
    assertThat(Audience.of(asked.getFirst().terms()).among(grown.members()))
        .isEqualTo(known.members());
  }

  private Verdict askByKind(Roster ofTheMajority) {
    RollCall rollCall =
        _ -> {
          known = ofTheMajority;
          return CompletableFuture.completedFuture(true);
        };
    Terms terms =
        Audience.of(List.of(), List.of(kind), List.of())
            .address(Terms.newBuilder().setDeadlineMillis(60_000).build());
    return new EarlierAnswers(this, () -> known, rollCall, Runnable::run)
        .attachAndAsk(new Question("ann", "SELECT * FROM muster_answer('01')", 0, terms), this::ask)
        .join();
  }

  @Override
  public <T> CompletableFuture<Optional<T>> fetch(
      String id, Executor threads, Function<ByteString, T> reader) {
    String answer =
        """
        {"id": "01", "query": "01", "asked_by": "%s", "sql": "", "as_of": "2027-01-04T13:00:00.000Z",
         "sites": {"names": ["%<s"]}, "columns": [{"name": "n", "type": "integer"}], "rows": [[1]],
         "manifest": {"members": 1, "root": {"site": "%<s", "key": "", "signature": ""}, "seals": [], "missing": [],
           "covered": [{"site": "%<s", "snapshot": "01", "sequence": 1, "newest_record": null, "retained_from": null}]}}"""
            .formatted(SeededPact.siteName(0));
    return CompletableFuture.completedFuture(
        Optional.of(reader.apply(ByteString.copyFromUtf8(answer))));
  }

  @Override
  public CompletableFuture<Verdict> ask(Question question) {
    asked.add(question);
    return CompletableFuture.completedFuture(new Verdict.Unstored());
  }

  @Override
  public CompletableFuture<Verdict> ask(Question question, Consumer<Progress> watcher) {
    return ask(question);
  }

  @Override
  public CompletableFuture<Verdict> askAndStoreIf(Question question, Predicate<ByteString> test) {
    return ask(question);
  }

  @Override
  public boolean isAnswerId(String text) {
    return true;
  }
}
