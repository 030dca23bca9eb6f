/**
 * Standing questions: saved questions that this peer asks at an interval, and whose news it posts
 * to a webhook. docs/standing.md describes them. One asking is a <em>tick</em>.
 *
 * <p>{@code StandingQuestions} decides when each is due, within the limits of {@code Pacing}.
 * {@code StandingQuestion} is the state machine of one, and {@code ReportedRows} decides what
 * counts as news. To the rest of the pact, a tick is a question like any other.
 */
package org.muster.peer.standing;
