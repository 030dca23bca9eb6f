package org.muster.engine.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.muster.core.execution.Engine;
import org.muster.core.runtime.Interruption;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;

class LargeAnswerTurnTest {
  private static final int MANY_ROWS = 100_000;

  private final List<LargeAnswerTurn> answers = new ArrayList<>();

  @AfterEach
  void finish() {
    answers.forEach(LargeAnswerTurn::close);
  }

  @Test
  void largeAnswersTakeAnEighthOfTheHeapAndSmallOnesNeverWait() {
    long turns = Runtime.getRuntime().maxMemory() / 8 / Engine.MAX_ANSWER_BYTES;
    for (int turn = 0; turn < turns; turn++) {
      assertThat(isWrittenAtOnce(MANY_ROWS)).isTrue();
    }
    assertThat(isWrittenAtOnce(MANY_ROWS)).isFalse();
    assertThat(isWrittenAtOnce(1_000)).isTrue();

    // Neither the small one nor the one that was stopped had a turn to give back.
    answers.removeLast().close();
    answers.removeLast().close();
    assertThat(isWrittenAtOnce(MANY_ROWS)).isFalse();

    answers.removeFirst().close();
    assertThat(isWrittenAtOnce(MANY_ROWS)).isTrue();
  }

  /** The work has been told to stop, so it throws where it would wait. */
  private boolean isWrittenAtOnce(int count) {
    Rows rows = Rows.empty(List.of(Field.BIGINT));
    var _ = rows.vector(0).grow(count);
    LargeAnswerTurn answer = new LargeAnswerTurn(_ -> {});
    answers.add(answer);
    Interruption interruption = new Interruption();
    interruption.request();
    try {
      interruption.run(() -> answer.accept(rows));
      return true;
    } catch (CancellationException waited) {
      return false;
    }
  }
}
