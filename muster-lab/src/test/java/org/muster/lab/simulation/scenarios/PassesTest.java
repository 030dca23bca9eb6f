package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.muster.lab.simulation.model.ScoutedShape;
import org.muster.lab.simulation.pact.FramePurposes;
import org.muster.lab.simulation.pact.Reply;

class PassesTest {
  @ParameterizedTest
  @CsvSource({"HINT_HOLDS, 2", "HINT_IS_WIDENED, 3", "HINT_IS_DROPPED, 3"})
  void aScoutedQuestionRunsOneQueryForEachPass(ScoutedShape shape, int passes) {
    Trial trial = new Run(Setup.of(1), _ -> {}, false).found(12, 0.01);
    Set<Long> queries = new HashSet<>();
    trial
        .world
        .network()
        .observe(
            new FramePurposes(
                (_, _, purpose, frame) -> {
                  if (purpose.equals("run")) {
                    queries.add(frame.getRequest().getCall());
                  }
                }));

    assertThat(trial.ask(trial.anyServing(), shape)).isInstanceOf(Reply.Answered.class);
    assertThat(queries).hasSize(passes);
  }
}
