package org.muster.peer.postgres.statement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.muster.peer.postgres.wire.SqlError;

/** No question is asked under another setting than its client may believe in. */
class SessionHistoriesTest {
  private static final String ERROR = "an error";
  private static final List<String> STEPS =
      List.of(
          "BEGIN",
          "COMMIT",
          "ROLLBACK",
          ERROR,
          "SET muster.sites = a",
          "SET muster.sites = b",
          "RESET muster.sites");

  @Test
  void afterAnySixStepsBothBeliefsHoldOrTheQuestionFails() throws SqlError {
    for (List<String> history : Lists.cartesianProduct(Collections.nCopies(6, STEPS))) {
      Settings settings = new Settings();
      SessionCommands session = new SessionCommands(settings);
      Beliefs beliefs = new Beliefs();
      for (String step : history) {
        if (step.equals(ERROR)) {
          session.noteError();
        } else {
          var _ = session.run(new SqlText(step));
        }
        session.endOfRequest();
        beliefs.take(step);
      }
      try {
        settings.checkCertain(_ -> true);
        assertThat(settings.show("muster.sites"))
            .as("%s", history)
            .isEqualTo(beliefs.lastSet)
            .isEqualTo(beliefs.transactional);
      } catch (SqlError inDoubt) {
        assertThat(history)
            .containsAnyOf("ROLLBACK", ERROR)
            .last()
            .asString()
            .doesNotContain("SET");
      }
    }
  }

  /** A client that does not know of its driver's transactions, and one that knows PostgreSQL's. */
  private static final class Beliefs {
    String lastSet = "";
    String transactional = "";
    String committed = "";
    boolean isOpen;
    boolean hasFailed;

    void take(String step) {
      switch (step) {
        case "BEGIN" -> isOpen = true;
        case ERROR -> hasFailed = isOpen;
        case "COMMIT", "ROLLBACK" -> {
          transactional = hasFailed || step.equals("ROLLBACK") ? committed : transactional;
          isOpen = false;
          hasFailed = false;
        }
        default -> {
          lastSet = step.startsWith("SET") ? step.substring(step.length() - 1) : "";
          transactional = lastSet;
          hasFailed = false;
        }
      }
      committed = isOpen ? committed : transactional;
    }
  }
}
