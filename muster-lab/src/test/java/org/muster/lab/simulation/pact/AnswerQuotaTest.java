package org.muster.lab.simulation.pact;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.muster.lab.simulation.pact.Faults.Outage;
import org.muster.protocol.answers.AnswerLimits;

class AnswerQuotaTest {
  private static final int BLOCK_BYTES = 4_096;

  private final AnswerPact trial = new AnswerPact(4);
  private final Site asker = trial.pact.sites().getFirst();

  @Test
  void aSiteThatHasUsedItsQuotaIsToldSoUntilTheNextDayAndOthersGoOn() {
    for (Site site : trial.pact.sites()) {
      site.limitAnswers(new AnswerLimits(0, 10 * BLOCK_BYTES - BLOCK_BYTES / 2));
      trial.faults.strike(site, Outage.CRASH).cancel();
    }
    trial.progress.awaitReady();
    trial.store(asker, 10);

    assertThat(trial.ask(asker)).isInstanceOf(Reply.Overloaded.class);
    assertThat(asker.stack().quotaObjection().orElseThrow().message())
        .contains("daily quota", "again in 1440 minutes");
    trial.store(trial.pact.sites().getLast(), 10);

    trial.world.runFor(Duration.ofDays(1).toMillis());
    trial.store(asker, 10);
  }
}
