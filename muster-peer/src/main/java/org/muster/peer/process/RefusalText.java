package org.muster.peer.process;

import java.util.ArrayList;
import java.util.List;
import org.muster.client.Answer;
import org.muster.client.display.DeclineText;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Outcome.Refusal;
import org.muster.peer.api.Verdict;
import org.muster.protocol.query.wire.QueryResult.Refused;

/** Adds to a refusal's message why sites have declined, so that every client shows it. */
final class RefusalText {
  private RefusalText() {}

  static Verdict verdictOf(Refused refused) {
    Refusal refusal = refused.refusal();
    List<String> sentences = new ArrayList<>(List.of(refusal.getMessage()));
    List<MissingSite> declined =
        refusal.getMissingList().stream().filter(MissingSite::hasDecline).toList();
    sentences.addAll(DeclineText.summary(Answer.Missing.of(declined)));
    return new Verdict.Refused(refusal.toBuilder().setMessage(String.join(" ", sentences)).build());
  }
}
