package org.muster.protocol.query.wire;

import java.util.List;
import org.muster.core.query.Chain;
import org.muster.core.query.FailureCause;
import org.muster.core.query.Outcome.Refusal;
import org.muster.core.query.PackedAnswer;
import org.muster.core.roster.SiteRecords;

/** How a query ended. */
public sealed interface QueryResult extends RootReport {
  /**
   * The query has an answer.
   *
   * @param reached the sites that were reached, for a refusal if the answer cannot be stored
   * @param newcomers the records of a few new members that the asking peer lacked
   */
  record Answered(PackedAnswer answer, Refusal reached, List<SiteRecords> newcomers, Chain chain)
      implements QueryResult {
    public Answered withAnswer(PackedAnswer other) {
      return new Answered(other, reached, newcomers, chain);
    }
  }

  /** The query's terms could not be met by its deadline. */
  record Refused(Refusal refusal) implements QueryResult {
    public static Refused of(Refusal reached, String message) {
      return new Refused(reached.toBuilder().setMessage(message).build());
    }
  }

  /** The query could not be computed. The cause says whether asking differently would help. */
  record Failed(String message, FailureCause cause) implements QueryResult {
    public Failed(String message) {
      this(message, FailureCause.getDefaultInstance());
    }
  }

  /** The pact, or the asking peer, has no time for the query now. */
  record Overloaded(String message) implements QueryResult {}
}
