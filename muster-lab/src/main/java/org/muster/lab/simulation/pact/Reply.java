package org.muster.lab.simulation.pact;

import org.muster.core.query.Outcome;

/** How a question ended for its client. */
public sealed interface Reply {
  /** The client got an answer (HTTP 200). */
  record Answered(SeenAnswer answer) implements Reply {}

  /** The question was refused (HTTP 503). */
  record Refused(Outcome.Refusal refusal) implements Reply {}

  /** The question failed on the data (HTTP 422). */
  record Failed(String message) implements Reply {}

  /** The pact was overloaded (HTTP 429). */
  record Overloaded() implements Reply {}

  /** Nothing came within a second of the deadline. */
  record TimedOut() implements Reply {}
}
