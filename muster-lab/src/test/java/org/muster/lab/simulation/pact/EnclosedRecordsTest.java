package org.muster.lab.simulation.pact;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.muster.core.query.MissingSite;
import org.muster.core.roster.SiteRecords;
import org.muster.testkit.SeededPact;

class EnclosedRecordsTest {
  private static final int SITES = 16;

  private final AnswerPact answers = new AnswerPact(SITES);

  @Test
  void newsOfAnAdmissionReachesTheAskingPeerWithoutBeingFetched() {
    Pact pact = answers.pact;
    Site asker = pact.sites().getFirst();
    SiteRecords admission = pact.keys().admit(SeededPact.plainDetails(SITES), 1);
    answers.world.runFor(30_000);
    List<String> fetchers = new ArrayList<>();
    List<String> hinted = new ArrayList<>();
    FramePurposes.Listener listener =
        (from, to, purpose, _) -> {
          if (purpose.equals("contribute") && !pact.areCellMates(to, asker.name())) {
            pact.site(to).directory().learn(List.of(admission));
          } else if (purpose.equals("roster.hint")) {
            hinted.add(to);
          } else if (purpose.equals("roster.compare") && !hinted.remove(from)) {
            fetchers.add(from);
          }
        };
    var _ = answers.world.network().observe(new FramePurposes(listener));

    Reply.Answered reply = (Reply.Answered) answers.ask(asker);

    assertThat(reply.answer().missing())
        .extracting(MissingSite::getSite)
        .containsExactly(admission.getSite());
    assertThat(fetchers).isEmpty();
  }
}
