package org.muster.protocol.query.engine;

import java.util.List;
import java.util.function.Consumer;
import org.muster.core.query.Chain;
import org.muster.core.query.PackedAnswer;
import org.muster.core.roster.Roster;
import org.muster.protocol.query.trust.Confirmations;

/** How the asking peer finds out whether a root's answer may be given to the client. */
public interface AnswerCheck {
  /** What has come of a check. */
  sealed interface Result {}

  /** The answer in the asking peer's own words, so that the root has no say in its warnings. */
  record Accepted(PackedAnswer draft) implements Result {}

  /** Has one sentence for each problem. */
  record Rejected(List<String> problems) implements Result {}

  /**
   * Calls back on the loop.
   *
   * @param asked the roster as it was when the query was asked
   * @param parties has the query, and the root that was asked
   */
  void check(
      Confirmations parties, Roster asked, Chain chain, PackedAnswer answer, Consumer<Result> done);
}
