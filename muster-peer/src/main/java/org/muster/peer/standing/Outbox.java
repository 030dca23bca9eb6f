package org.muster.peer.standing;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.muster.core.masking.AddressesInText;
import org.muster.core.schema.IpAddress;

/** A standing question's events, oldest first. A report of rows is kept or dropped as a whole. */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
final class Outbox {
  /** So many reports of rows are kept, and so many other events. */
  private static final int KEPT = 20;

  /** Two reports of the most rows, unless those are long. */
  private static final int MOST_PARTS = 200;

  /** Those that the webhook has not acknowledged. */
  final List<ObjectNode> waiting = new ArrayList<>();

  final List<ObjectNode> delivered = new ArrayList<>();

  /** How many reports of rows are no longer kept. */
  long droppedReports;

  void markDelivered(ObjectNode event) {
    waiting.remove(event);
    delivered.add(event);
    if (count(each -> !hasRows(each)) > KEPT) {
      delivered.stream().filter(each -> !hasRows(each)).findFirst().ifPresent(delivered::remove);
    }
    while (count(Outbox::beginsReport) > (count(Outbox::hasRows) > MOST_PARTS ? 1 : KEPT)) {
      do {
        delivered.stream().filter(Outbox::hasRows).findFirst().ifPresent(delivered::remove);
      } while (!beginsReport(delivered.stream().filter(Outbox::hasRows).findFirst().orElseThrow()));
      droppedReports++;
    }
  }

  /** It alone may be posted once the question's analyst may no longer ask. */
  Optional<ObjectNode> noticeOfPause() {
    return waiting.stream().filter(each -> each.path("code").asText().equals("paused")).findFirst();
  }

  /**
   * Takes the address out of every event. They are changed in place, since one may be being posted.
   */
  void erase(IpAddress host) {
    Iterables.concat(waiting, delivered).forEach(event -> without(host, event));
  }

  @CanIgnoreReturnValue
  private static JsonNode without(IpAddress host, JsonNode value) {
    if (value instanceof ObjectNode object) {
      object.properties().forEach(field -> field.setValue(without(host, field.getValue())));
    } else if (value instanceof ArrayNode array) {
      for (int at = 0; at < array.size(); at++) {
        array.set(at, without(host, array.get(at)));
      }
    }
    return value.isTextual()
        ? TextNode.valueOf(AddressesInText.without(host, value.asText()))
        : value;
  }

  private long count(Predicate<ObjectNode> test) {
    return delivered.stream().filter(test).count();
  }

  static boolean hasRows(ObjectNode event) {
    return event.has("appeared");
  }

  private static boolean beginsReport(ObjectNode event) {
    return hasRows(event) && event.path("part").asInt(1) == 1;
  }
}
