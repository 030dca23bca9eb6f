package org.muster.peer.standing;

import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.client.Answer;

/** All that changes in a standing question, and that a restart must not lose. */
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

  long expiresAtMillis;
  boolean hasExpired;

  /** When the latest tick began, or 0 if the next one is due at once. */
  long tickedAtMillis;

  /** What that tick cost. See {@link Pacing}. */
  long costMillis;

  /** See {@link Pacing.Demand}. */
  double debt;

  double debtMillis;

  @Nullable Tick lastTick;

  /** Why the latest tick had no answer. */
  @Nullable String problem;

  int overloadsInARow;

  /** Whether the latest word to the webhook was that the question is unanswered. */
  boolean hasReportedOutage;

  /**
   * The {@code as_of} of the oldest tick that was missed, or that found news and has not yet
   * recorded its event; or 0. That tick is repeated, because its rows may have left the question's
   * window by the next one.
   */
  long unreportedAsOfMillis;

  /**
   * The {@code as_of} of the tick that is under way, or else of the next one; 0 if none is known. A
   * start repeats that tick, since the disk may have refused all that it found.
   */
  long nextAsOfMillis;

  PastTicks past = new PastTicks();
  ReportedRows reported = ReportedRows.NONE;
  ReadAhead readAhead = ReadAhead.NONE;
  @Nullable String lastAnswer;

  Sweeps sweeps = new Sweeps();

  /** The codes of the warnings that the webhook was last told of. */
  Set<String> reportedWarnings = Set.of();

  /** Events that the webhook has not acknowledged, oldest first. */
  List<ObjectNode> outbox = new ArrayList<>();

  /** The latest of the other events, oldest first. */
  List<ObjectNode> delivered = new ArrayList<>();

  /** It takes nothing away, since a crash can leave a reserve that is older than this state. */
  void add(Reserves.Unsaved unsaved) {
    Set<JsonNode> known =
        Stream.concat(outbox.stream(), delivered.stream()).map(State::idOf).collect(toSet());
    unsaved.outbox().stream().filter(event -> !known.contains(idOf(event))).forEach(outbox::add);
    unreportedAsOfMillis = Math.max(unreportedAsOfMillis, unsaved.unreportedAsOfMillis());
  }

  private static JsonNode idOf(ObjectNode event) {
    return event.path("event");
  }
}
