package org.muster.peer.standing;

import static org.muster.peer.saved.JsonFiles.JSON;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.muster.client.Answer;
import org.muster.peer.api.Questions.Question;
import org.muster.peer.lists.NamedLists;
import org.muster.sql.Planner;
import org.muster.sql.lists.Attachments;
import org.muster.sql.lists.NetworkDirectory;

/**
 * How far a local standing question has swept each of its named lists through the past. A sweep is
 * the question with only a list's new entries, and without its window of time. It is noted in the
 * same write as its events, so a crash neither loses nor repeats one.
 */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
final class Sweeps {
  /**
   * A list's latest sweep.
   *
   * @param untilMillis the entries that had come by then have been swept
   */
  record Swept(
      long untilMillis,
      @Nullable String asOf,
      long entries,
      int rows,
      List<Answer.Warning> warnings,
      @Nullable String problem) {
    static final Swept NEVER = new Swept(0, null, 0, 0, List.of(), null);
  }

  private final Map<String, Swept> byList = new TreeMap<>();

  /** Names the lists that can be swept, among those that a saved question has been given. */
  static Set<String> listsOf(Question saved, Question withNamedLists) {
    Attachments all = withNamedLists.attachments(NetworkDirectory.EMPTY);
    Set<String> named = new TreeSet<>(all.names());
    saved.attachments(NetworkDirectory.EMPTY).names().forEach(named::remove);
    if (!named.isEmpty()) {
      Instant asOf = Instant.ofEpochMilli(saved.asOfMillis());
      named.retainAll(new Planner().sweepableLists(saved.sql(), all, asOf));
    }
    return named;
  }

  /** Takes the lists that the question now seeks matches with, and returns those that are due. */
  List<String> follow(Set<String> names, NamedLists lists) {
    byList.keySet().retainAll(names);
    names.forEach(name -> byList.putIfAbsent(name, Swept.NEVER));
    return byList.keySet().stream()
        .filter(
            name ->
                lists.versionOf(name).map(NamedLists.Version::number).orElse(0L)
                    > latest(name).untilMillis())
        .toList();
  }

  Swept latest(String list) {
    return byList.getOrDefault(list, Swept.NEVER);
  }

  void note(String list, Swept swept) {
    byList.put(list, swept);
  }

  JsonNode describe() {
    ArrayNode all = JSON.createArrayNode();
    byList.forEach(
        (list, swept) ->
            all.addObject()
                .put("list", list)
                .put("as_of", swept.asOf())
                .put("entries", swept.entries())
                .put("rows", swept.rows())
                .put("problem", swept.problem())
                .set("warnings", JSON.valueToTree(swept.warnings())));
    return all;
  }
}
