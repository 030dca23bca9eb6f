package org.muster.store.segments;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Set;
import org.muster.core.plan.Table;
import org.muster.core.schema.Role;
import org.muster.core.schema.Schema;

/**
 * Where there may be records whose source and destination are both sought: in these segments, with
 * one of these directions. The two summaries by address would each count such a record.
 *
 * @param toSelf whether a sought record is always such a one if its source is its destination
 */
public record Overlap(Set<Integer> segments, Set<String> directions, boolean toSelf) {
  public static final Overlap NONE = new Overlap(Set.of(), Set.of(), false);
  public static final Overlap TO_SELF = new Overlap(Set.of(), Set.of(), true);

  /** Of a record, or of a summary's row. */
  public static String direction(Table table) {
    return Schema.definition(table).has(Role.DIRECTION) ? "coalesce(direction::TEXT, '')" : "''";
  }

  public List<Segment> among(List<Segment> candidates) {
    return candidates.stream().filter(each -> segments.contains(each.number())).toList();
  }

  public String hasDirection(Table table) {
    return directions.stream()
        .map(each -> each.replace("'", "''"))
        .collect(joining("', '", direction(table) + " IN ('", "')"));
  }
}
