package org.muster.peer.standing;

import static org.muster.peer.saved.JsonFiles.JSON;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.muster.client.Answer;
import org.muster.client.display.CoverageText;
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
            .put("answer", id)
            .put("as_of", answer.asOf())
            .put("covered", manifest.covered().size())
            .put("members", manifest.members())
            .put("appeared_count", news.appeared().size())
            .put("changed_count", news.changed().size());
    event.set("columns", JSON.valueToTree(answer.columns()));
    event.set("warnings", JSON.valueToTree(answer.warnings()));
    list(news.appeared(), event.putArray("appeared"));
    list(news.changed(), event.putArray("changed"));
    return event;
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

  /** The ticks from that time on were not all asked, or not once their records were there. */
  ObjectNode skipped(long fromMillis) {
    String from = Timestamps.format(fromMillis);
    String until = Timestamps.format(nowMillis);
    return begin("unanswered", "was not asked from %s to %s.".formatted(from, until))
        .put("code", "skipped")
        .put("message", "News from that time may have been missed. Ask about it yourself.")
        .put("from", from)
        .put("until", until);
  }

  /** The answers now have these warnings, which may be none. */
  ObjectNode warnings(String asOf, List<Answer.Warning> warnings) {
    List<String> codes = warnings.stream().map(Answer.Warning::code).distinct().toList();
    return begin(
            "warnings",
            codes.isEmpty()
                ? "no longer has warnings."
                : "may be missing rows. Its warnings are: %s.".formatted(String.join(", ", codes)))
        .put("as_of", asOf)
        .set("warnings", JSON.valueToTree(warnings));
  }

  ObjectNode recovered() {
    return begin("recovered", "is being answered again.");
  }

  ObjectNode expired() {
    return begin("expired", "has expired, and is not asked until it is renewed.");
  }

  private ObjectNode begin(String type, String predicate) {
    return JSON.createObjectNode()
        .put("event", UUID.randomUUID().toString())
        .put("type", type)
        .put("site", site)
        .put("question", question)
        .put("at", Timestamps.format(nowMillis))
        .put("text", "The standing question '%s' at %s %s".formatted(question, site, predicate))
        .put("last_answer", lastAnswer);
  }

  private static void list(List<List<JsonNode>> rows, ArrayNode listed) {
    int characters = 0;
    for (List<JsonNode> row : rows) {
      characters += row.toString().length();
      if (listed.size() == MOST_LISTED_ROWS || characters > MOST_LISTED_CHARACTERS) {
        return;
      }
      listed.addArray().addAll(row);
    }
  }
}
