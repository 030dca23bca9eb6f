package org.muster.peer.standing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.muster.peer.saved.JsonFiles.JSON;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.muster.client.Answer;
import org.muster.client.display.CoverageText;
import org.muster.core.attestation.Subject.UsedList;
import org.muster.core.query.Outcome.Refusal;
import org.muster.core.schema.Timestamps;
import org.muster.peer.api.Replies;

/**
 * Writes the events of one standing question, as docs/standing.md describes them.
 *
 * <p>The field {@code text} is what chat services show. It never holds a value from the rows, which
 * any member can choose.
 *
 * @param lastAnswer the ID of the question's latest stored answer before this event
 */
record Events(String site, String question, long nowMillis, @Nullable String lastAnswer) {
  private static final int MOST_LISTED_ROWS = 50;
  private static final int MOST_LISTED_CHARACTERS = 8_000;
  private static final List<String> IDENTIFYING =
      List.of(
          "type site question as_of columns appeared appeared_count changed changed_count part sweep code from until new_gaps"
              .split(" ", -1));

  /**
   * Reports news in an answer that has been stored under this ID. The answer's own is a draft's.
   */
  ObjectNode rows(String id, Answer answer, ReportedRows.News news) {
    Answer.Manifest manifest = answer.manifest();
    ObjectNode event =
        begin(
                "rows",
                "has %d new and %d changed rows, over %s. Answer %s."
                    .formatted(
                        news.appeared().size(),
                        news.changed().size(),
                        CoverageText.share(manifest.covered().size(), manifest.members()),
                        id))
            .put("answer", id);
    list(news.appeared(), event.putArray("appeared"), 0);
    list(news.changed(), event.putArray("changed"), 0);
    return withNews(event, answer, news);
  }

  /**
   * Reports news in a local answer. That is stored nowhere, so every row is listed, in as many
   * events as it takes.
   *
   * @param sweptList the list whose new entries were looked for in the past, if this was a sweep
   */
  List<ObjectNode> localRows(
      Answer answer, ReportedRows.News news, List<UsedList> lists, @Nullable String sweptList) {
    String predicate =
        "has %d new and %d changed rows in the site's own logs%s."
            .formatted(
                news.appeared().size(),
                news.changed().size(),
                sweptList == null ? "" : ", from a sweep for the entries of " + sweptList);
    List<ObjectNode> parts = new ArrayList<>();
    List<List<JsonNode>> appeared = news.appeared();
    List<List<JsonNode>> changed = news.changed();
    while (!appeared.isEmpty() || !changed.isEmpty()) {
      ObjectNode event =
          withNews(begin("rows", predicate), answer, news)
              .put("part", parts.size() + 1)
              .put("snapshot", answer.manifest().covered().getFirst().snapshot())
              .put("sweep", sweptList)
              .set("lists", JSON.valueToTree(lists));
      appeared = list(appeared, event.putArray("appeared"), 1);
      changed = list(changed, event.putArray("changed"), 1);
      parts.add(event);
    }
    parts.forEach(event -> event.put("parts", parts.size()));
    return parts;
  }

  private static ObjectNode withNews(ObjectNode event, Answer answer, ReportedRows.News news) {
    event
        .put("as_of", answer.asOf())
        .put("covered", answer.manifest().covered().size())
        .put("members", answer.manifest().members())
        .put("appeared_count", news.appeared().size())
        .put("changed_count", news.changed().size());
    event.set("columns", JSON.valueToTree(answer.columns()));
    return event.set("warnings", JSON.valueToTree(answer.warnings()));
  }

  ObjectNode sweepFailed(String list, String message) {
    return begin("unanswered", "could not sweep the past for the new entries of " + list + ".")
        .put("code", "sweep_failed")
        .put("message", message)
        .put("sweep", list);
  }

  /** Too few sites were reached, so there is no answer. */
  ObjectNode refused(Refusal refusal) {
    int members = refusal.getReached() + refusal.getMissingCount();
    ObjectNode event =
        begin(
                "unanswered",
                "was refused, with %s."
                    .formatted(CoverageText.share(refusal.getReached(), members)))
            .put("code", "refused")
            .put("message", refusal.getMessage())
            .put("reached", refusal.getReached())
            .put("members", members);
    event.set(
        "missing",
        Replies.missing(refusal.getMissingList().stream().limit(MOST_LISTED_ROWS).toList()));
    return event;
  }

  ObjectNode unanswered(String code, String message) {
    return begin("unanswered", "cannot be answered (" + code + ").")
        .put("code", code)
        .put("message", message);
  }

  /** The ticks of that time were not all asked, or not once their records were there. */
  ObjectNode skipped(long fromMillis, long untilMillis) {
    String from = Timestamps.format(fromMillis);
    String until = Timestamps.format(untilMillis);
    return begin("unanswered", "was not asked from %s to %s.".formatted(from, until))
        .put("code", "skipped")
        .put("message", "News from that time may have been missed. Ask about it yourself.")
        .put("from", from)
        .put("until", until);
  }

  /** An answer without news has other warnings, which may be none. */
  ObjectNode warnings(Answer answer, @Nullable String sweptList) {
    List<Answer.Warning> warnings = ToldWarnings.of(answer);
    List<String> codes = warnings.stream().map(Answer.Warning::code).distinct().toList();
    String predicate =
        sweptList != null
            ? "found nothing new in its sweep for %s, but may have missed rows."
                .formatted(sweptList)
            : "may be missing rows. Its warnings are: %s.".formatted(String.join(", ", codes));
    return begin("warnings", codes.isEmpty() ? "no longer has warnings." : predicate)
        .put("as_of", answer.asOf())
        .put("sweep", sweptList)
        .set("warnings", JSON.valueToTree(warnings));
  }

  static ObjectNode withGaps(ObjectNode event, List<ToldWarnings.Gap> gaps) {
    return gaps.isEmpty()
        ? event
        : event.set("new_gaps", JSON.valueToTree(gaps.stream().limit(MOST_LISTED_ROWS).toList()));
  }

  /**
   * Gives an event its key, which follows from what it reports. So if a peer has lost its state and
   * finds the same again, the receiver can tell.
   */
  static ObjectNode named(ObjectNode event, String occasion) {
    String content = occasion + event.objectNode().<ObjectNode>setAll(event).retain(IDENTIFYING);
    return event.put("event", UUID.nameUUIDFromBytes(content.getBytes(UTF_8)).toString());
  }

  ObjectNode recovered() {
    return begin("recovered", "is being answered again.");
  }

  ObjectNode expired() {
    return begin("expired", "has expired, and is not asked until it is renewed.");
  }

  private ObjectNode begin(String type, String predicate) {
    return JSON.createObjectNode()
        .put("event", "")
        .put("type", type)
        .put("site", site)
        .put("question", question)
        .put("at", Timestamps.format(nowMillis))
        .put("text", "The standing question '%s' at %s %s".formatted(question, site, predicate))
        .put("last_answer", lastAnswer);
  }

  /** Lists the rows that fit, but no fewer than {@code least}, and returns the rest. */
  private static List<List<JsonNode>> list(List<List<JsonNode>> rows, ArrayNode listed, int least) {
    int characters = 0;
    for (List<JsonNode> row : rows) {
      characters += row.toString().length();
      if (listed.size() == MOST_LISTED_ROWS
          || (characters > MOST_LISTED_CHARACTERS && listed.size() >= least)) {
        break;
      }
      listed.addArray().addAll(row);
    }
    return rows.subList(listed.size(), rows.size());
  }
}
