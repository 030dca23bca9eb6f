package org.muster.peer.api;

import com.google.protobuf.ByteString;
import org.muster.core.query.Outcome;
import org.muster.sql.InvalidQueryException;
import org.muster.sql.explain.TooExpensive;

/** How a question ended. */
public sealed interface Verdict {
  /** Safely stored. */
  record Answered(ByteString json) implements Verdict {}

  /**
   * Answered but not stored, so that it has no ID. Only {@link Questions#askAndStoreIf} gives this.
   */
  record Unstored() implements Verdict {}

  /** Answered from this site's own logs. Only a local question gives this. */
  record Local(LocalAnswer answer) implements Verdict {}

  /** Too few sites took part, or the answer could not be stored in time. */
  record Refused(Outcome.Refusal refusal) implements Verdict {}

  /** The SQL is wrong, or is not supported. */
  record Invalid(InvalidQueryException problem) implements Verdict {}

  /** The SQL is sound, but the data broke it: a division by zero, or too many rows. */
  record Failed(String message) implements Verdict {}

  /** No copy of an answer that it reads can be reached just now. */
  record Unavailable(String message) implements Verdict {}

  /** Not tried, because it could not finish by its deadline even in an idle pact. */
  record TurnedAway(TooExpensive why) implements Verdict {}

  /** Not tried, or given up, because the pact has too much to do. */
  record Overloaded(String message) implements Verdict {}
}
