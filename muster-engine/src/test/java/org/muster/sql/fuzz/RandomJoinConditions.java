package org.muster.sql.fuzz;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.muster.sql.fuzz.Column.Kind;

/** Writes the random conditions that tie a join, or a subquery, to its other side. */
record RandomJoinConditions(Expressions expressions) {
  /** A condition between two sets of columns. PostgreSQL wants an equality in a full join. */
  String between(List<Column> left, List<Column> right, boolean needsEquality) {
    List<String> parts = new ArrayList<>();
    pair(left, right, Kind.SITE, Kind.SITE)
        .filter(_ -> expressions.chance(55))
        .ifPresent(pair -> parts.add(pair.formatted(expressions.pick("=; =; =; <; <>"))));
    pair(left, right, Kind.ADDRESS, Kind.NETWORK)
        .filter(_ -> expressions.chance(70))
        .ifPresent(pair -> parts.add(pair.formatted("<<=")));
    pair(left, right, Kind.NETWORK, Kind.ADDRESS)
        .filter(_ -> expressions.chance(70))
        .ifPresent(pair -> parts.add(pair.formatted(">>=")));
    pair(left, right, Kind.ADDRESS, Kind.ADDRESS)
        .filter(_ -> expressions.chance(65))
        .ifPresent(pair -> parts.add(pair.formatted("=")));
    pair(left, right, Kind.TIME, Kind.TIME)
        .filter(_ -> expressions.chance(15))
        .ifPresent(pair -> parts.add(pair.formatted("< INTERVAL '1 minute' +")));
    for (int attempt = 0; attempt < 4 && (parts.isEmpty() || expressions.chance(8)); attempt++) {
      Kind kind = expressions.pick(right).kind();
      pair(left, right, kind, kind)
          .ifPresent(
              pair ->
                  parts.add(
                      pair.formatted(expressions.pick("=; =; =; =; >=; IS NOT DISTINCT FROM"))));
    }
    if (needsEquality && parts.stream().noneMatch(part -> part.contains(" = "))) {
      parts.add(
          "length(%s::text) %% 3 = length(%s::text) %% 3"
              .formatted(notNumeric(left), notNumeric(right)));
    }
    if (parts.isEmpty() || expressions.chance(15)) {
      parts.add(
          expressions.of(Kind.BOOLEAN, ImmutableList.copyOf(Iterables.concat(left, right)), 2));
    }
    return String.join(" AND ", parts);
  }

  /** The text of a numeric shows its scale, which PostgreSQL keeps for each value. */
  private String notNumeric(List<Column> columns) {
    Column column = expressions.pick(columns);
    return column.kind() == Kind.NUMERIC ? "round(" + column.sql() + ")" : column.sql();
  }

  private Optional<String> pair(
      List<Column> left, List<Column> right, Kind leftKind, Kind rightKind) {
    List<Column> first = Column.only(leftKind, left);
    List<Column> second = Column.only(rightKind, right);
    if (first.isEmpty() || second.isEmpty()) {
      return Optional.empty();
    }
    boolean leading = expressions.chance(70);
    return Optional.of(
        (leading ? first.getFirst() : expressions.pick(first)).sql()
            + " %s "
            + (leading ? second.getFirst() : expressions.pick(second)).sql());
  }
}
