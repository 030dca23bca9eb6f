package org.muster.peer.standing;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.muster.client.Answer;

/**
 * All that changes in a standing question. It is saved as one, so an event is never on the disk
 * without the change that it reports, nor the change without its event.
 */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
final class State {
  /**
   * How a tick ended.
   *
   * @param outcome "reported", "unchanged" or "unanswered"
   * @param covered for a refusal, the sites that were reached
   * @param warnings those of its answer. Earlier releases saved none
   */
  record Tick(
      String asOf,
      String outcome,
      int rows,
      int covered,
      int members,
      @Nullable List<Answer.Warning> warnings) {}

  /** The latest report of rows. */
  record Report(String at, int appeared, int changed, @Nullable String sweep) {}

  /** Of a question's file and its reserve, the one with the higher number counts. */
  long revision;

  long expiresAtMillis;
  boolean hasExpired;

  /** What the latest tick cost. See {@link Pacing}. */
  long costMillis;

  /** See {@link Pacing.Demand}. */
  double debt;

  double debtMillis;

  Account account = new Account();
  ReportedRows reported = ReportedRows.NONE;
  ToldWarnings toldWarnings = new ToldWarnings();
  Outbox outbox = new Outbox();

  /** The codes that have been posted as {@code unanswered} since a tick was last answered. */
  Set<String> toldProblems = new TreeSet<>();

  /** How many events without rows there have been. It tells like ones apart. */
  long notices;

  /** Whether the analyst could call any webhook, when they last could call this one. */
  boolean hadAnyWebhook;

  @Nullable Tick lastTick;
  @Nullable Report lastReport;
  @Nullable String lastAnswer;

  /** Why the latest tick had no answer. */
  @Nullable String problem;
}
