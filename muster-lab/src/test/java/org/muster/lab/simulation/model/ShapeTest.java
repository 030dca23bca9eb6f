package org.muster.lab.simulation.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.muster.core.plan.Plan;
import org.muster.sql.Planner;
import org.muster.testkit.synthetic.SyntheticQuestion;

/** The simulator's figures mean something only while its plans are like the planner's. */
class ShapeTest {
  static List<SyntheticQuestion> questions() {
    return List.of(
        new SyntheticQuestion.Flagship(900, 40, false, 100),
        new SyntheticQuestion.Flagship(900, 40, true, 100),
        new SyntheticQuestion.TopTalkers(900, 22, 50),
        new SyntheticQuestion.Histogram(900, 60, 6),
        new SyntheticQuestion.Lookup(900, 77),
        new SyntheticQuestion.HotJoin(900, 77, 22),
        new SyntheticQuestion.SkewedJoin(900, 22));
  }

  @ParameterizedTest
  @MethodSource("questions")
  void theModelHasTheStagesAndExchangesOfTheRealPlanInOnePass(SyntheticQuestion question) {
    Plan model = Shape.valueOf(question.shape().name()).plan();

    assertThat(outline(model))
        .isEqualTo(outline(new Planner().plan(question.sql(), Instant.EPOCH)));
  }

  private static List<String> outline(Plan plan) {
    return Stream.concat(
            plan.getExchangesList().stream()
                .map(exchange -> exchange.getDistribution() + " from " + exchange.getStage()),
            plan.getStagesList().stream()
                .map(stage -> (stage.getSingle() ? "once " : "everywhere ") + stage.getReadsList()))
        .toList();
  }
}
