package org.muster.protocol.query.question;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.muster.core.plan.Pass;
import org.muster.core.plan.Plan;
import org.muster.core.plan.checks.ContributionBounds;
import org.muster.core.plan.checks.PlanChecker;
import org.muster.core.query.Chain;
import org.muster.core.query.FailureCause;
import org.muster.core.query.Manifest;
import org.muster.core.query.MissingSite.Reason;
import org.muster.core.query.Outcome;
import org.muster.core.query.Query;
import org.muster.core.query.Terms;
import org.muster.protocol.answers.AnswerCodec;
import org.muster.protocol.query.wire.QueryResult;
import org.muster.sql.Planner;
import org.muster.sql.cost.CostEstimator;
import org.muster.sql.passes.PassPlanner;

/** What the asking peer does with each outcome of a pass, whoever made that outcome up. */
class PassRulesTest {
  private static final String SQL =
      "SELECT src_ip, dst_ip, sum(bytes) FROM flows GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 10";

  /** A candidate, and a wide gap. */
  private static final List<Integer> FINDINGS = List.of(7, 65_536 + 2_400);

  private static final QueryResult UNPROVED =
      new QueryResult.Failed("in any words", FailureCause.newBuilder().setUnproved(true).build());

  private final Pass.Scout scout = (Pass.Scout) first(PassPlanner.suiting(1));

  @Test
  void aMemberThatFailsEveryProofCostsFourPassesBeforeThePlainPlan() {
    Pass pass = scout;
    int passes = 0;
    for (; !(pass instanceof Pass.Plain); passes++) {
      pass =
          pass instanceof Pass.Scout each
              ? each.next().apply(List.of(7, 65_536 + 2_400, 131_072 + 2_400))
              : after(pass, UNPROVED);
    }

    assertThat(passes).isEqualTo(4);
    assertThat(PassRules.after(pass, UNPROVED)).isEmpty();
  }

  @Test
  void aScoutThatGetsNoAnswerLeadsToThePlainPlan() {
    assertThat(List.of(refusal(Reason.LATE), UNPROVED))
        .allMatch(outcome -> after(scout, outcome).equals(scout.plain()));
    assertThat(PassRules.millisFor(scout, 20_000, 0)).isLessThan(15_000);
  }

  @Test
  void aScoutThatIsTurnedAwayEndsItsQuestion() {
    assertThat(PassRules.after(scout, new QueryResult.Overloaded(""))).isEmpty();
  }

  @Test
  void aScoutThatWasSlowToBePlannedEndsNoLater() {
    assertThat(5_000 + PassRules.millisFor(scout, 15_000, 5_000))
        .isEqualTo(PassRules.millisFor(scout, 20_000, 0));
  }

  /** A root can pack 48 MB of such rows into 50 KB, and their tree would take a gigabyte. */
  @Test
  void aScoutsRowsAreNotParsedIfThereAreMoreThanAScoutCanHave() {
    String rows = "[[7],[67936]";

    assertThat(after(scout, answerWith(rows + "]"))).isInstanceOf(Pass.Hinted.class);
    assertThat(after(scout, answerWith(rows + ",[]".repeat(1_000_000) + "]")))
        .isEqualTo(scout.plain());
  }

  @Test
  void onlyThePassThatAnswersIsHeldToTheClientsTerms() {
    Terms asked = Terms.newBuilder().setMinCoverage(1).addRequireSites("site-0001").build();

    assertThat(PassRules.termsFor(scout, asked).getMinCoverage()).isLessThan(1);
    assertThat(PassRules.termsFor(scout, asked).getRequireSitesList()).isEmpty();
    assertThat(PassRules.termsFor(scout.next().apply(FINDINGS), asked)).isEqualTo(asked);
  }

  @Test
  void onlyThePlainPlanCanFailAQuestionOrBeDeclinedForIt() {
    Pass hinted = scout.next().apply(FINDINGS);

    assertThat(after(hinted, new QueryResult.Failed("division by zero"))).isEqualTo(scout.plain());
    assertThat(after(hinted, refusal(Reason.DECLINED))).isEqualTo(scout.plain());
    assertThat(PassRules.after(hinted, refusal(Reason.UNREACHABLE))).isEmpty();
  }

  @Test
  void noFindingsMakeAPlanThatIsMalformedOrLarge() {
    Random random = new Random(1);
    for (int bound : List.of(1, 4_096, 40_000, Integer.MAX_VALUE)) {
      List<Integer> findings = new ArrayList<>(FINDINGS);
      random.ints(100_000, -bound, bound).forEach(findings::add);
      Plan plan = scout.next().apply(findings).plan();

      PlanChecker.check(plan);
      assertThat(plan.getSerializedSize()).isLessThan(10_000);
    }
  }

  /** A sum at or below the threshold would lower the bound on what the silent sites hold. */
  @Test
  void anAggregatorAcceptsOnlyGroupsThatAreAboveTheThreshold() {
    Plan plan = scout.next().apply(FINDINGS).plan();
    ContributionBounds bounds = new ContributionBounds(plan);

    assertThat(plan.getExchangesList())
        .filteredOn(exchange -> exchange.getStage() == 0 && exchange.getTypesCount() == 4)
        .singleElement()
        .satisfies(
            reported ->
                assertThat(bounds.of(reported.getSource()).columns().get(2).least())
                    .isGreaterThan(BigInteger.valueOf(100_000)));
  }

  @Test
  void anAskerThatIsShortOfBudgetKeepsItForAnswers() {
    assertThat(first(PassPlanner.suiting(0.05))).isInstanceOf(Pass.Plain.class);
  }

  private static Pass first(PassPlanner passes) {
    return new Planner().firstPass(SQL, Instant.now(), CostEstimator.TYPICAL, passes);
  }

  private static Pass after(Pass pass, QueryResult outcome) {
    return PassRules.after(pass, outcome).orElseThrow().get();
  }

  private static QueryResult answerWith(String rows) {
    return new QueryResult.Answered(
        AnswerCodec.draft(
            Query.getDefaultInstance(),
            Manifest.getDefaultInstance(),
            ByteString.copyFromUtf8(rows)),
        Outcome.Refusal.getDefaultInstance(),
        List.of(),
        Chain.getDefaultInstance());
  }

  private static QueryResult refusal(Reason reason) {
    var refusal = Outcome.Refusal.newBuilder();
    refusal.addMissingBuilder().setSite("site-0001").setReason(reason);
    return new QueryResult.Refused(refusal.build());
  }
}
