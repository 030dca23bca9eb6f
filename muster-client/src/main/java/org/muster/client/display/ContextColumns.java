package org.muster.client.display;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.muster.client.Answer;
import org.muster.client.MusterClient;

/**
 * Shows the owner and the country beside each address of an answer. They come from the databases of
 * the peer that is asked, and the stored answer does not change.
 */
public final class ContextColumns {
  private static final List<Answer.Column> ADDED =
      List.of(
          new Answer.Column("asn", "bigint"),
          new Answer.Column("owner", "text"),
          new Answer.Column("country", "text"));
  private static final int ADDRESSES_PER_CALL = 20_000;

  private ContextColumns() {}

  /**
   * The answer with more columns, and a warning that says where they come from. Its JSON stays as
   * it was.
   */
  public static Answer addTo(Answer answer, MusterClient client) throws IOException {
    List<Integer> described =
        IntStream.range(0, answer.columns().size())
            .filter(column -> Set.of("inet", "cidr").contains(answer.columns().get(column).type()))
            .boxed()
            .toList();
    List<String> addresses =
        answer.rows().stream()
            .flatMap(row -> described.stream().map(row::get))
            .filter(JsonNode::isTextual)
            .map(JsonNode::asText)
            .distinct()
            .toList();
    if (described.isEmpty()) {
      return answer;
    }
    Map<String, JsonNode> context = new HashMap<>();
    List<String> databases = List.of();
    // A page without addresses must get the same columns as the others.
    for (List<String> some :
        addresses.isEmpty()
            ? List.of(addresses)
            : Iterables.partition(addresses, ADDRESSES_PER_CALL)) {
      ObjectNode request = JsonNodeFactory.instance.objectNode();
      some.forEach(request.putArray("addresses")::add);
      JsonNode reply =
          client.call("POST", "/v1/context", BodyPublishers.ofString(request.toString()));
      reply.path("context").forEach(each -> context.put(each.path("address").asText(), each));
      databases =
          reply
              .path("databases")
              .valueStream()
              .map(
                  each ->
                      each.path("type").asText()
                          + " of "
                          + each.path("built_at").asText().replaceFirst("T.*", ""))
              .toList();
    }
    return databases.isEmpty()
        ? widened(
            answer,
            List.of(),
            context,
            "This peer has no MMDB files. Its operator can name some under [context].")
        : widened(
            answer,
            described,
            context,
            "Owners and countries are from this peer's "
                + String.join(" and ", databases)
                + ", and are not part of the answer.");
  }

  private static Answer widened(
      Answer answer, List<Integer> described, Map<String, JsonNode> context, String note) {
    List<Answer.Column> columns = new ArrayList<>(answer.columns());
    for (int column : described) {
      String prefix = answer.columns().get(column).name() + "_";
      ADDED.forEach(added -> columns.add(new Answer.Column(prefix + added.name(), added.type())));
    }
    List<List<JsonNode>> rows = new ArrayList<>();
    for (List<JsonNode> row : answer.rows()) {
      List<JsonNode> wider = new ArrayList<>(row);
      for (int column : described) {
        JsonNode details = context.get(row.get(column).asText());
        ADDED.forEach(
            added -> wider.add(details == null ? NullNode.instance : details.path(added.name())));
      }
      rows.add(wider);
    }
    List<Answer.Warning> warnings = new ArrayList<>(answer.warnings());
    warnings.add(new Answer.Warning("context", note));
    return answer.showing(columns, rows, warnings);
  }
}
