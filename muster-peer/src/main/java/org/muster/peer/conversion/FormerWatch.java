package org.muster.peer.conversion;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Turns the file of a standing question of release 0.4.0 or earlier into one with an account. */
public final class FormerWatch {
  private static final long NEVER = Long.MAX_VALUE;

  private final JsonNode old;
  private final ObjectNode state;
  private final ObjectNode account;

  /** The ticks that it remembered, by their times. */
  private final TreeMap<Long, JsonNode> ticks = new TreeMap<>();

  private FormerWatch(ObjectNode stored) {
    old = stored.path("state");
    state = stored.putObject("state");
    account = state.putObject("account");
    old.at("/past/by_as_of").forEachEntry((asOf, tick) -> ticks.put(Long.parseLong(asOf), tick));
  }

  public static boolean isFormer(JsonNode stored) {
    return stored.at("/state/outbox").isArray();
  }

  /**
   * Converts the file's tree in place.
   *
   * @param reserve what the question had put in its reserve on a full disk, or a missing node
   */
  public static void convert(ObjectNode stored, JsonNode reserve) {
    FormerWatch watch = new FormerWatch(stored);
    for (String field :
        "expires_at_millis has_expired cost_millis debt debt_millis last_tick last_answer problem"
            .split(" ", -1)) {
      if (watch.old.has(field)) {
        watch.state.set(field, watch.old.get(field));
      }
    }
    if (watch.old.path("has_reported_outage").asBoolean()) {
      watch.state.putArray("told_problems").add("skipped");
    }
    ObjectNode warnings = watch.state.putObject("told_warnings");
    watch.old.path("reported_warnings").forEach(warnings.putArray("codes")::add);
    watch.old.path("reported_warnings").forEach(warnings.putArray("present")::add);
    watch.convertEvents(reserve);
    watch.convertTicks(stored.at("/settings/every_millis").asLong());
    watch.convertSweeps();
    watch.convertRows();
  }

  private void convertEvents(JsonNode reserve) {
    ObjectNode outbox = state.putObject("outbox");
    ArrayNode waiting = outbox.putArray("waiting");
    old.path("delivered").forEach(outbox.putArray("delivered")::add);
    Set<JsonNode> known = new HashSet<>(old.path("delivered").findValues("event"));
    for (JsonNode events : new JsonNode[] {old.path("outbox"), reserve.path("outbox")}) {
      events.valueStream().filter(event -> known.add(event.path("event"))).forEach(waiting::add);
    }
  }

  /**
   * The last tick is asked once more. It read records that were dated ahead, and only the same tick
   * without those shows which keys came from them.
   */
  private void convertTicks(long everyMillis) {
    JsonNode past = old.path("past");
    long unreported = old.path("unreported_as_of_millis").asLong();
    long next = unreported != 0 ? unreported : old.path("next_as_of_millis").asLong();
    if (ticks.isEmpty() && next == 0) {
      return;
    }
    long last = ticks.isEmpty() ? next - everyMillis : ticks.lastKey();
    long first = past.path("first").asLong();
    account.put("start", first != 0 ? first : ticks.isEmpty() ? last : ticks.firstKey());
    account
        .put("through", last)
        .put("wanted_at", last)
        .put("told_at", past.path("told_until").asLong());
    ArrayNode owed = account.putArray("owed");
    owed.addArray().add(Math.min(last + 1, past.path("doubted_from").asLong(NEVER))).add(last);
    past.path("unsure").forEach(asOf -> owed.addArray().add(asOf).add(last));
    past.path("set_aside").forEach(asOf -> owed.addArray().add(asOf).add(asOf));
    long lost = past.path("lost_from").asLong(NEVER);
    if (lost != NEVER) {
      account.putArray("skipped").addArray().add(lost).add(Math.max(lost, last));
    }
    ObjectNode sites = account.putObject("sites");
    past.path("away_since")
        .forEachEntry(
            (name, since) ->
                sites
                    .putObject(name)
                    .put("is_away", true)
                    .put("unheard_since", since.asLong())
                    .putArray("owed")
                    .addArray()
                    .add(since.asLong() + 1)
                    .add(last));
  }

  /** Its marks were dates, which a converted list takes for the numbers of its versions. */
  private void convertSweeps() {
    ObjectNode lists = account.putObject("lists");
    old.at("/sweeps/by_list")
        .forEachEntry(
            (name, swept) -> {
              long until = swept.path("until_millis").asLong();
              lists
                  .putObject(name)
                  .put("swept", until)
                  .put("held", until)
                  .put("next_held", until)
                  .set("latest", swept);
            });
  }

  private void convertRows() {
    JsonNode former = old.path("reported");
    ObjectNode reported = state.putObject("reported");
    for (String field : new String[] {"sql", "columns", "key_columns"}) {
      reported.set(field, former.get(field));
    }
    reported.put("forgotten_until", old.at("/past/last_forgotten").asLong());
    reported.putObject("absences");
    ObjectNode keys = reported.putObject("keys");
    long last = account.path("through").asLong();
    for (Map.Entry<Long, JsonNode> tick : ticks.entrySet()) {
      Long later = ticks.higherKey(tick.getKey());
      tick.getValue()
          .path("rows")
          .forEachEntry(
              (key, values) ->
                  keys.putArray(key)
                      .add(tick.getKey())
                      .add(later == null ? last + 1 : later)
                      .add(values.get("totals"))
                      .addNull());
    }
    // The sites of these sightings are not among the absences, so the keys are held until a tick
    // has them, or for an hour.
    for (JsonNode basis : former.path("bases")) {
      basis
          .path("rows")
          .forEachEntry(
              (key, values) -> {
                ArrayNode known = keys.putArray(key).add(last).add(0).add(values.get("totals"));
                ArrayNode kept =
                    known.addArray().add(values.get("digest")).add(values.get("totals")).add(last);
                for (String sighting : new String[] {"fullest", "fullest", "latest"}) {
                  JsonNode seen = values.path(sighting);
                  long sites = sighting.equals("latest") ? 0 : seen.path("sites").asLong();
                  kept.addArray()
                      .add(values.get("digest"))
                      .add(sites)
                      .add(seen.path("missing").asInt());
                }
              });
    }
  }
}
