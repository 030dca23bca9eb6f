package org.muster.protocol.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.query.Query;
import org.muster.core.query.Terms;

/** Each step must stop waiting before the step that waits for it, whatever the pact's size. */
class DeadlineOrderTest {
  private static final long NOW = 1_000_000;

  @ParameterizedTest
  @ValueSource(longs = {100, 500, 1_000, 2_000, 5_000, 12_500, 20_000, 60_000, 3_600_000})
  void eachStepEndsBeforeTheOneThatWaitsForIt(long millis) {
    AskerTimetable asker = AskerTimetable.of(NOW, millis);
    for (Timetable root : rootsOf(asker)) {
      assertThat(
              List.of(
                  NOW,
                  Patience.forBusySiteUntil(NOW, root.sealBy()),
                  root.sealBy(),
                  root.chooseBy(),
                  root.coverBy(),
                  root.replyBy(),
                  asker.giveUpAt(),
                  asker.backstopAt(),
                  NOW + millis + 1_000))
          .as("%s", root)
          .isSorted()
          .doesNotHaveDuplicates();
      assertThat(List.of(root.sealBy(), root.queuedUntil(), root.lastSealBy(), root.coverBy()))
          .as("In a long queue: %s", root)
          .isSorted()
          .doesNotHaveDuplicates();
      for (int reducers = 1; reducers <= 2_048; reducers *= 2) {
        Timetable wide = root.withReducers(reducers);
        assertThat(List.of(root.sealBy(), wide.queuedUntil(), root.queuedUntil())).isSorted();
        assertThat(wide.lastSealBy()).isStrictlyBetween(wide.queuedUntil(), wide.coverBy());
      }
    }
  }

  /** At 3,000 sites, 19 in 20 passes with a reducer in each cell needed under 5.8 s for those. */
  @Test
  void aWidePassLeavesMoreTimeForItsLastSteps() {
    Timetable root = Timetable.of(NOW, AskerTimetable.of(0, 20_000).rootsReplyBy(), 6);
    assertThat(root.withReducers(1)).isEqualTo(root);
    assertThat(NOW + 20_000 - root.withReducers(64).lastSealBy()).isGreaterThan(5_800);
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 1_000, 5_000, 20_000, 3_600_000})
  void theAskerTurnsToItsFallbacksInOrder(long millis) {
    AskerTimetable asker = AskerTimetable.of(NOW, millis);
    assertThat(
            List.of(
                NOW,
                asker.secondOpinionUntil(),
                asker.ownAnswerAt(),
                asker.rootsReplyBy(),
                NOW + millis))
        .isSorted()
        .doesNotHaveDuplicates();
  }

  /** Below about five seconds, the least time that a root is given leaves none for a second. */
  @ParameterizedTest
  @ValueSource(longs = {5_000, 12_500, 20_000, 60_000, 3_600_000})
  void stuckRolesAreReplacedWhileThereIsTime(long millis) {
    Query query = Query.newBuilder().setTerms(Terms.newBuilder().setDeadlineMillis(millis)).build();
    AskerTimetable asker = AskerTimetable.of(NOW, millis);
    assertThat(asker.backUpRootAt(NOW)).isLessThan(asker.secondOpinionUntil());
    for (Timetable root : rootsOf(asker)) {
      long left = root.replyBy() - NOW;
      assertThat(
              List.of(
                  Patience.forLoggingMillis(query),
                  Patience.forLagMillis(query, 0, left),
                  Patience.forStandstillMillis(query, left)))
          .allMatch(patience -> NOW + patience < root.sealBy());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {5_000, 20_000, 3_600_000})
  void aScoutLeavesAThirdOfTheTimeHoweverLongItWaitsToBePlanned(long millis) {
    for (long planning : List.of(0L, AskerTimetable.planningWaitMillis(millis))) {
      long scoutMillis = AskerTimetable.scoutMillis(millis - planning, planning);
      assertThat(scoutMillis).isPositive();
      assertThat(AskerTimetable.of(NOW + planning, scoutMillis).giveUpAt())
          .isLessThan(NOW + millis - millis / 3);
    }
  }

  /** The root's timetable in pacts of 1 to 1,024 cells. */
  private static List<Timetable> rootsOf(AskerTimetable asker) {
    return IntStream.rangeClosed(0, 10)
        .mapToObj(cellBits -> Timetable.of(NOW, asker.rootsReplyBy() - NOW, cellBits))
        .toList();
  }
}
