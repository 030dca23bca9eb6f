/**
 * Standing questions: saved questions that this peer asks at an interval, and whose news it posts
 * to a webhook. docs/standing.md describes them. One asking is a <em>tick</em>.
 *
 * <p>Each has an {@code Account} of what it has read, from which {@code Agenda} works out what is
 * owed. A {@code Reading} asks for that, {@code ReportedRows} and {@code ToldWarnings} decide what
 * is news, and the {@code Bookkeeper} enters it all in the one {@code State} that is saved. {@code
 * StandingQuestions} gives each its turn, within the limits of {@code Pacing}.
 */
package org.muster.peer.standing;
