package org.muster.lab.simulation.pact;

import org.muster.core.query.Outcome;

/** How a question ended for its client. */
public sealed interface Reply {
  /** HTTP 200. */
  record Answered(SeenAnswer answer) implements Reply {}

  /** HTTP 503. */
  record Refused(Outcome.Refusal refusal) implements Reply {}

  /** HTTP 422. */
  record Failed(String message) implements Reply {}

  /** HTTP 429. */
  record Overloaded() implements Reply {}

  /** Nothing came within a second of the deadline. */
  record TimedOut() implements Reply {}
}
