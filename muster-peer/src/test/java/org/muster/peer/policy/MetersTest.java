package org.muster.peer.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.muster.core.query.Query;
import org.muster.core.testing.ExpectedFailure;

class MetersTest {
  private static final String CALLERS =
      "SELECT src_ip, count(*) FROM flows WHERE dst_ip = '203.0.113.9' GROUP BY 1";

  private final Meters meters = new Meters(Policy.STANDARD);
  private Meters.Meter meter = newMeter();

  @Test
  void aLookUpCostsWhatItsAnswerShowsThoughThisSiteSentNothing() {
    assertThat(rowsTaken(CALLERS, 0)).isLessThan(5);
    assertThat(rowsTaken(CALLERS, 1_000)).isGreaterThan(500);
  }

  @Test
  void aQuestionThatFiltersWhatSitesSendCostsItsLimitEvenWithNoRows() {
    assertThat(rowsTaken(CALLERS + " HAVING count(*) > 9 LIMIT 100", 0)).isBetween(50.0, 110.0);
  }

  @Test
  void onlyTheMeteredAnalystAtTheMeteredSiteCounts() {
    Query query = query(CALLERS);
    meters.start(meter);
    meters.charged(query, Map.of(Resource.WORK_MILLIS, 9_000L));
    meters.charged(query.toBuilder().setAnalyst("bob").build(), Map.of(Resource.WORK_MILLIS, 1L));
    meters.charged(query.toBuilder().setAskingSite("x").build(), Map.of(Resource.WORK_MILLIS, 1L));
    meters.charged(query.toBuilder().setSql("other").build(), Map.of(Resource.WORK_MILLIS, 1L));
    assertThat(meters.stop(meter, 0)).isEqualTo(0.01);
  }

  @Test
  void aQuestionForOtherSitesCostsItsRows() {
    meters.start(meter);
    assertThat(meters.stop(meter, 1_200)).isEqualTo(0.1);
  }

  @Test
  @ExpectedFailure(value = "share-is-void-at-a-generous-site", showing = "the share that it took")
  void aSiteWithoutLimitsStillMetersWhatTheOthersGave() {
    Meters generous = new Meters(Policy.UNLIMITED);
    generous.start(meter);
    generous.admitted(query(CALLERS));
    assertThat(generous.stop(meter, 1_000)).as("the share that it took").isGreaterThan(0.01);
  }

  /** The share that was taken, as that share of the budget for rows. */
  private double rowsTaken(String sql, int answerRows) {
    meter = newMeter();
    meters.start(meter);
    meters.admitted(query(sql));
    return meters.stop(meter, answerRows)
        * Policy.STANDARD.allowance(Resource.DISCLOSED_ROWS).perHour();
  }

  private static Meters.Meter newMeter() {
    return new Meters.Meter(new Meters.Key("here", "ada", "", 0));
  }

  private static Query query(String sql) {
    return Query.newBuilder()
        .setAskingSite("here")
        .setAnalyst("ada")
        .setPlan(SampleQuestions.plan(sql))
        .build();
  }
}
