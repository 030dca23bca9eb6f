package org.muster.peer.standing;

import com.google.common.collect.ImmutableSetMultimap;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.muster.core.query.Warning;
import org.muster.core.query.Warnings;
import org.muster.peer.api.Questions.Question;
import org.muster.peer.lists.NamedLists;
import org.muster.sql.InvalidQueryException;
import org.muster.sql.Planner;
import org.muster.sql.bind.GroupedColumns;
import org.muster.sql.lists.Attachments;
import org.muster.sql.lists.NetworkDirectory;
import org.muster.sql.rewrite.WatchShape;
import org.muster.sql.rewrite.Window;

/**
 * What the planner says of a saved question. It is kept until the SQL or its lists' columns change.
 *
 * @param grouped the positions of the columns by which it groups
 * @param swept the named lists whose versions the question follows
 * @param warnings what cannot be promised for it
 */
record Outline(
    String sql,
    List<Object> tables,
    WatchShape shape,
    Set<Integer> grouped,
    Set<String> swept,
    List<Warning> warnings) {
  /** Until a question has been planned, every tick is owed. */
  static final Outline UNKNOWN =
      new Outline(
          "",
          List.of(),
          new WatchShape(
              true, Optional.empty(), true, false, Set.of(), Set.of(), ImmutableSetMultimap.of()),
          Set.of(),
          Set.of(),
          List.of());

  private static final long SHORTEST_WINDOW_MILLIS = 999;

  /** Throws {@link InvalidQueryException} if the question cannot stand. */
  Outline of(Question saved, NamedLists lists) {
    Question whole = lists.attachTo(saved);
    Set<String> named =
        new TreeSet<>(whole.lists().stream().map(list -> list.reference().getName()).toList());
    saved.lists().forEach(own -> named.remove(own.reference().getName()));
    List<Object> read = new ArrayList<>(named);
    whole
        .lists()
        .forEach(
            list ->
                read.add(
                    list.reference().toBuilder().clearRows().clearDigest().clearBytes().build()));
    whole.lists().forEach(list -> list.objection().ifPresent(read::add));
    if (saved.sql().equals(sql) && read.equals(tables)) {
      return this;
    }
    Attachments attachments = new Attachments(whole.lists(), NetworkDirectory.EMPTY);
    Instant asOf = Instant.ofEpochMilli(saved.asOfMillis());
    WatchShape found = new Planner().shapeOf(saved.sql(), attachments, asOf);
    if (found.window().filter(window -> window.stride() < SHORTEST_WINDOW_MILLIS).isPresent()) {
      throw new InvalidQueryException("A standing question's window must be a second at least.");
    }
    List<Warning> limits = new ArrayList<>();
    if (found.isObscure()) {
      limits.add(
          Warnings.of(
              "unknown_window",
              "No window can be read from the question, so records may fall between its ticks. Compare ts with now() less an interval."));
    }
    named.removeIf(_ -> !saved.isLocal());
    named.stream()
        .filter(found.unsweepable()::contains)
        .map(
            "The list %s is not swept, since a sweep of this question could miss rows. Its entries are not sought in older logs."
                ::formatted)
        .forEach(message -> limits.add(Warnings.of("not_swept", message)));
    named.retainAll(found.sweepable());
    return new Outline(
        saved.sql(),
        read,
        found,
        GroupedColumns.of(saved.sql(), whole.lists(), asOf),
        named,
        limits);
  }

  /** A question is asked at least once in each window's length, so that no record falls between. */
  long stepMillis(long everyMillis) {
    return Math.min(everyMillis, shape.window().map(Window::stride).orElse(everyMillis));
  }
}
