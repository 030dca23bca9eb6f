package org.muster.sql.fuzz;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.muster.core.plan.Table;
import org.muster.core.schema.Schema;
import org.muster.sql.fuzz.Column.Kind;

/** Writes one random query whose result is fully determined, so that two engines must agree. */
final class QueryGenerator {
  private static final List<Kind> EXACT =
      List.of(
          Kind.INTEGER,
          Kind.INTEGER,
          Kind.BIGINT,
          Kind.BIGINT,
          Kind.NUMERIC,
          Kind.SITE,
          Kind.SITE,
          Kind.TEXT,
          Kind.TIME,
          Kind.ADDRESS,
          Kind.ADDRESS,
          Kind.NETWORK,
          Kind.BOOLEAN);

  /** A query, and whether the order of its rows is determined too. */
  record Generated(String sql, boolean ordered) {}

  private record Source(String sql, List<Column> columns) {}

  private final Random random;
  private final Expressions expressions;
  private final RandomJoinConditions joinConditions;
  private final Map<String, List<Kind>> definitions = new LinkedHashMap<>();
  private final boolean windowed;
  private int aliases;

  /** If {@code windowed}, it reads only the last 20 minutes of each log. */
  QueryGenerator(long seed, boolean windowed) {
    this.windowed = windowed;
    random = new Random(new SplittableRandom(seed).nextLong());
    expressions = new Expressions(random);
    joinConditions = new RandomJoinConditions(expressions);
  }

  Generated generate() {
    StringJoiner with = new StringJoiner(", ", "WITH ", " ").setEmptyValue("");
    while (definitions.size() < 2 && chance(20)) {
      List<Kind> kinds = kinds();
      String name = "w" + definitions.size();
      with.add(name + " AS (" + query(kinds, List.of(), 1) + ")");
      definitions.put(name, kinds);
    }
    List<Kind> kinds = kinds();
    if (chance(20)) {
      kinds.add(Kind.INEXACT);
      String names = String.join(", ", columnNames(kinds.size() - 1));
      return new Generated(
          with
              + "SELECT * FROM (%s) result(%s, inexact)"
                  .formatted(select(kinds, List.of(), 2), names),
          false);
    }
    if (chance(12)) {
      Source source = derived(query(kinds, List.of(), 1), kinds);
      return new Generated(with + (chance(60) ? arraysOf(source) : seriesFrom(source)), false);
    }
    boolean ordered = chance(40);
    return new Generated(
        with + body(kinds, List.of(), 2) + (ordered ? orderBy(kinds.size(), chance(60)) : ""),
        ordered);
  }

  /**
   * A query that uses a correlated subquery as a value. Its conditions mix equalities with {@code
   * <>} and {@code <}, and many of the columns in them have NULLs.
   */
  Generated subqueryAsValue() {
    Source outer = from(List.of(), 0);
    Source inner = source(List.of(), 1);
    List<String> conditions = new ArrayList<>();
    for (String operators : List.of("=; =; =; IS NOT DISTINCT FROM", "<>", "<; >=; <>; =")) {
      if (conditions.isEmpty() || chance(75)) {
        Column column = expressions.pick(inner.columns);
        conditions.add(
            String.join(" ", column.sql(), expressions.pick(operators), partner(column, outer)));
      }
    }
    Column value = expressions.pick(inner.columns);
    String test =
        expressions
            .pick("EXISTS; EXISTS; NOT EXISTS; # IN; # NOT IN; # <> ANY; # = ALL; # < ANY")
            .replace("#", partner(value, outer));
    String use =
        "SELECT count(*) FILTER (WHERE #) FROM @; SELECT {INTEGER}, # FROM @; SELECT count(*) FROM @ WHERE {BOOLEAN} OR #;"
            + " SELECT count(*) FROM @ WHERE #; SELECT #, count(*) FROM @ GROUP BY 1";
    String subquery =
        "(%s (SELECT %s FROM %s WHERE %s))"
            .formatted(test, value.sql(), inner.sql, String.join(" AND ", conditions));
    String template = expressions.fill(expressions.pick(use), outer.columns, 0);
    return new Generated(template.replace("@", outer.sql).replace("#", subquery), false);
  }

  /** Mostly the other source's column of the same name, since that has the same values. */
  private String partner(Column column, Source other) {
    String name = column.sql().substring(column.table().length());
    return Column.only(column.kind(), other.columns).stream()
        .map(Column::sql)
        .filter(each -> each.endsWith(name) && chance(80))
        .findFirst()
        .orElseGet(() -> expressions.of(column.kind(), other.columns, 0));
  }

  /**
   * A query that reads a value twice, though the value hangs on the order of rows. Its readers need
   * different columns beside it. Each compares the value only with itself or with a distant bound,
   * so the result is determined all the same.
   */
  Generated unsettledValueReadTwice() {
    Source from = from(List.of(), 1);
    Kind keyKind = expressions.pick(EXACT);
    Kind otherKind = expressions.pick(EXACT);
    String key = expressions.of(keyKind, from.columns, 1);
    String inexact =
        "sum(sqrt(abs({BIGINT}) + 2.0::float8)); avg(ln(abs({INTEGER}) + 2.0::float8)); sum({INTEGER} / 7.0::float8 + 1e6);"
            + " avg({BIGINT} / 7.0); stddev_pop({INTEGER} / 7.0::float8); covar_pop({INTEGER}, {INTEGER})";
    String measure = expressions.fill(expressions.pick(inexact), from.columns, 0);
    String rows;
    if (chance(65)) {
      String other =
          chance(50)
              ? expressions.aggregate(otherKind, from.columns)
              : expressions.fill(
                  expressions.pick(
                      "count(DISTINCT {ADDRESS}); count(DISTINCT {SITE}); mode() WITHIN GROUP (ORDER BY {INTEGER})"),
                  from.columns,
                  0);
      rows =
          "SELECT %s AS k, %s AS v, %s AS other FROM %s GROUP BY 1"
              .formatted(key, measure, other, from.sql);
    } else {
      String call =
          chance(40) ? measure : expressions.pick("last_value({BIGINT}); nth_value({INTEGER}, 2)");
      String window = call + " OVER (PARTITION BY %s ORDER BY {BOOLEAN})".formatted(key);
      rows =
          "SELECT %s AS k, %s AS v, %s AS other FROM %s"
              .formatted(
                  key,
                  expressions.fill(window, from.columns, 0),
                  expressions.of(otherKind, from.columns, 0),
                  from.sql);
    }
    String reading =
        """
        SELECT k, other FROM t WHERE coalesce(v, 0) IN (SELECT coalesce(v, 0) FROM t)
        SELECT k, other FROM t WHERE NOT EXISTS (SELECT 1 FROM t u WHERE u.v IS NOT DISTINCT FROM t.v)
        SELECT DISTINCT t.k, t.other FROM t JOIN t u ON coalesce(t.v, 0) = coalesce(u.v, 0) AND t.k = u.k
        SELECT count(*) > 0, count(other) >= 0 FROM t WHERE coalesce(v, 0) = (SELECT max(coalesce(v, 0)) FROM t)
        SELECT other, (SELECT count(*) FROM sites WHERE length(site) + 1e30::float8 > coalesce(t.v, 0)) FROM t
        SELECT other, n FROM t, LATERAL (SELECT count(*) AS n FROM sites WHERE length(site) - 1e30::float8 < coalesce(t.v, 0)) x
        SELECT count(*) FROM (SELECT v FROM t WHERE other IS NOT NULL EXCEPT SELECT v FROM t) d
        SELECT count(DISTINCT v) = (SELECT count(DISTINCT v) FROM t) FROM (SELECT v FROM t UNION ALL SELECT v FROM t WHERE other IS NULL) b
        """;
    return new Generated("WITH t AS (" + rows + ") " + expressions.pick(reading), false);
  }

  /** Every array has a full order, since PostgreSQL's is otherwise open. */
  private String arraysOf(Source source) {
    List<String> names = source.columns.stream().map(Column::sql).toList();
    List<String> values = new ArrayList<>();
    do {
      // A numeric's scale may differ from PostgreSQL's, and an array is compared by its spelling.
      Column column = expressions.pick(source.columns);
      String name = column.kind() == Kind.NUMERIC ? "round(" + column.sql() + ", 2)" : column.sql();
      String call =
          chance(50)
              ? "DISTINCT " + name + (chance(50) ? " ORDER BY " + ordering(List.of(name)) : "")
              : name + " ORDER BY " + ordering(names);
      String filter = chance(20) ? " FILTER (WHERE {BOOLEAN})" : "";
      values.add("array_agg(" + call + ")" + expressions.fill(filter, source.columns, 1));
    } while (chance(40));
    String groupBy = chance(50) ? " GROUP BY " + expressions.pick(names) : "";
    return "SELECT " + named(values) + " FROM " + source.sql + groupBy;
  }

  /** A series whose bounds come from each row of the source, or from a summary of all of them. */
  private String seriesFrom(Source source) {
    boolean ofTimes = chance(50);
    String bound = ofTimes ? "greatest({TIME}, now() - INTERVAL '3 hours')" : "{INTEGER} % 300";
    String first = expressions.fill(bound, source.columns, 1);
    String last = expressions.fill(bound, source.columns, 1);
    String step = expressions.pick(ofTimes ? "'7 minutes'; '-1 hour'; '1 day'" : "1; 17; -40");
    return chance(50)
        ? "SELECT n, count(*) FROM %s %s generate_series(%s, %s, %s) n ON true GROUP BY n"
            .formatted(source.sql, expressions.pick("JOIN; LEFT JOIN"), first, last, step)
        : "SELECT n FROM generate_series((SELECT min(%2$s) FROM %1$s), (SELECT max(%3$s) FROM %1$s), %4$s) n"
            .formatted(source.sql, first, last, step);
  }

  private List<Kind> kinds() {
    return Stream.generate(() -> expressions.pick(EXACT))
        .limit(1 + random.nextInt(4))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private String query(List<Kind> kinds, List<Column> outer, int depth) {
    return body(kinds, outer, depth) + (chance(15) ? orderBy(kinds.size(), true) : "");
  }

  private String body(List<Kind> kinds, List<Column> outer, int depth) {
    if (chance(12)) {
      String operation =
          expressions.pick(
              "UNION; UNION ALL; UNION ALL; INTERSECT; EXCEPT; INTERSECT ALL; EXCEPT ALL");
      return "(%s) %s (%s)"
          .formatted(query(kinds, outer, depth - 1), operation, query(kinds, outer, depth - 1));
    }
    if (depth >= 0 && chance(6)) {
      return overOrderedRows(kinds, outer, depth);
    }
    return depth >= 0 && chance(12) ? windowed(kinds, outer, depth) : select(kinds, outer, depth);
  }

  private String orderBy(int width, boolean limited) {
    String keys = ordering(IntStream.rangeClosed(1, width).mapToObj(String::valueOf).toList());
    return " ORDER BY "
        + keys
        + (limited
            ? " " + expressions.pick("LIMIT 1; LIMIT 5; LIMIT 20; LIMIT 4 OFFSET 2; OFFSET 1")
            : "");
  }

  private String ordering(List<String> columns) {
    List<String> shuffled = new ArrayList<>(columns);
    Collections.shuffle(shuffled, random);
    return shuffled.stream()
        .map(
            key ->
                key
                    + expressions.pick(
                        List.of("", "", " DESC", " NULLS FIRST", " DESC NULLS LAST")))
        .collect(Collectors.joining(", "));
  }

  private String select(List<Kind> kinds, List<Column> outer, int depth) {
    Source from = from(outer, depth);
    List<String> conditions = new ArrayList<>();
    if (!outer.isEmpty()) {
      conditions.add(joinConditions.between(outer, from.columns, false));
    }
    while (conditions.size() < 3 && chance(40)) {
      conditions.add(
          depth > 0 && chance(45)
              ? test(both(from.columns, chance(20) ? outer : List.of()), depth - 1)
              : expressions.of(Kind.BOOLEAN, from.columns, 2));
    }
    String rest =
        " FROM "
            + from.sql
            + (conditions.isEmpty() ? "" : " WHERE " + String.join(" AND ", conditions));
    if (chance(50)) {
      return grouped(kinds, from.columns, rest, depth);
    }
    List<String> values =
        kinds.stream()
            .map(kind -> value(kind, both(from.columns, chance(10) ? outer : List.of()), depth))
            .toList();
    return "SELECT "
        + (chance(20) && !kinds.contains(Kind.INEXACT) ? "DISTINCT " : "")
        + named(values)
        + rest;
  }

  private String grouped(List<Kind> kinds, List<Column> columns, String rest, int depth) {
    List<String> values = new ArrayList<>();
    List<String> keys = new ArrayList<>();
    List<Column> plainKeys = new ArrayList<>();
    for (Kind kind : kinds) {
      List<Column> candidates = Column.only(kind, columns);
      boolean measure =
          kind == Kind.INEXACT || chance(kind == Kind.BIGINT || kind == Kind.NUMERIC ? 85 : 25);
      if (measure) {
        values.add(expressions.aggregate(kind, columns));
      } else {
        Column key = new Column(expressions.of(kind, columns, 1), kind);
        values.add(key.sql());
        keys.add(candidates.contains(key) ? key.sql() : String.valueOf(values.size()));
        plainKeys.addAll(candidates.contains(key) ? List.of(key) : List.of());
      }
    }
    if (chance(25)) {
      plainKeys.add(expressions.pick(columns));
      keys.add(plainKeys.getLast().sql());
    }
    boolean rollup = !keys.isEmpty() && keys.size() == plainKeys.size() && chance(6);
    String groupBy =
        keys.isEmpty()
            ? ""
            : (rollup ? " GROUP BY ROLLUP (%s)" : " GROUP BY %s")
                .formatted(String.join(", ", keys));
    String having =
        depth > 0 && !plainKeys.isEmpty() && chance(25)
            ? test(plainKeys, depth - 1)
            : expressions.aggregate(Kind.BIGINT, columns)
                + " "
                + expressions.pick("> 1; >= 2; < 3; <> 2");
    return "SELECT " + named(values) + rest + groupBy + (chance(25) ? " HAVING " + having : "");
  }

  /** The window is ordered by every column, so rows that tie cannot be told apart. */
  private String windowed(List<Kind> kinds, List<Column> outer, int depth) {
    Source source = derived(query(kinds, outer, depth - 1), kinds);
    List<String> names = source.columns.stream().map(Column::sql).toList();
    String partition = chance(70) ? "PARTITION BY " + expressions.pick(names) : "";
    String window = partition + " ORDER BY " + ordering(names);
    if (chance(30)) {
      String rank = expressions.pick("row_number(); rank(); dense_rank()");
      String columns = String.join(", ", columnNames(kinds.size()));
      return chance(25)
          ? "SELECT * FROM (SELECT DISTINCT ON (c0) * FROM %s ORDER BY c0, %s) d"
              .formatted(source.sql, ordering(names))
          : "SELECT %s FROM (SELECT *, %s OVER (%s) AS place FROM %s) r WHERE place <= 2"
              .formatted(columns, rank, window, source.sql);
    }
    String frame =
        expressions.pick(
            List.of(
                "",
                "",
                " ROWS BETWEEN 2 PRECEDING AND CURRENT ROW",
                " ROWS BETWEEN 1 PRECEDING AND UNBOUNDED FOLLOWING",
                " ROWS BETWEEN 9223372036854775807 PRECEDING AND 1 FOLLOWING"));
    String ranged =
        Column.only(Kind.TIME, source.columns).stream()
            .map(
                time ->
                    partition
                        + " ORDER BY "
                        + time.sql()
                        + " RANGE BETWEEN INTERVAL '2 minutes' PRECEDING AND CURRENT ROW")
            .findFirst()
            .orElse(partition);
    List<String> values = new ArrayList<>(names);
    for (int i = 0; i < kinds.size(); i++) {
      String any =
          "lag({}) OVER w; lead({}, 2, {}) OVER w; first_value({}) OVER w; last_value({}) OVER w; nth_value({}, 2) OVER w"
              .replace("{}", names.get(i));
      String more =
          switch (kinds.get(i)) {
            case BIGINT ->
                "row_number() OVER w; rank() OVER w; dense_rank() OVER w; count(*) OVER r; sum({INTEGER}) OVER w; count({TEXT}) FILTER (WHERE {BOOLEAN}) OVER w";
            case NUMERIC ->
                "sum({BIGINT}) OVER r; round(avg({INTEGER}) OVER w, 1); round(percent_rank() OVER w::numeric, 3); round(stddev({INTEGER}) OVER r, 2)";
            case INTEGER -> "ntile(3) OVER w; max({INTEGER}) OVER r";
            case TIME, ADDRESS, TEXT -> "min(" + names.get(i) + ") OVER w";
            default -> any;
          };
      if (chance(60)) {
        values.set(
            i, expressions.fill(expressions.pick(chance(35) ? any : more), source.columns, 1));
      }
    }
    String name = "o" + aliases++;
    String results =
        named(values).replace("OVER w", "OVER " + name).replace("OVER r", "OVER (" + ranged + ")");
    return "SELECT %s FROM %s WINDOW %s AS (%s%s)"
        .formatted(results, source.sql, name, window, frame);
  }

  /** A query with no ORDER BY of its own, whose result depends on that of its subquery. */
  private String overOrderedRows(List<Kind> kinds, List<Column> outer, int depth) {
    String ordered = body(kinds, outer, depth - 1) + orderBy(kinds.size(), chance(30));
    Source source = derived(ordered, kinds);
    boolean grouped = chance(30);
    List<String> values = new ArrayList<>();
    for (Column column : source.columns) {
      String windows = "{}; lag({}) OVER (); first_value({}) OVER (); last_value({}) OVER ()";
      String choices =
          switch (column.kind()) {
            case TEXT, SITE -> grouped ? "string_agg({}, ',')" : windows;
            case BIGINT -> grouped ? "count(*)" : "row_number() OVER (); " + windows;
            default -> grouped ? expressions.constant(column.kind()) : windows;
          };
      values.add(expressions.pick(choices).replace("{}", column.sql()));
    }
    return "SELECT * FROM (SELECT %s FROM %s%s) o"
        .formatted(named(values), source.sql, chance(40) ? " LIMIT 3" : "");
  }

  private String value(Kind kind, List<Column> scope, int depth) {
    if (depth <= 0 || kind == Kind.INEXACT || !chance(kind == Kind.BOOLEAN ? 50 : 8)) {
      return expressions.of(kind, scope, 2);
    }
    return kind == Kind.BOOLEAN ? test(scope, depth - 1) : scalar(kind, scope, depth - 1);
  }

  private String scalar(Kind kind, List<Column> scope, int depth) {
    List<Column> outer = chance(65) ? scope : List.of();
    if (chance(30) && kind != Kind.INEXACT) {
      return "(" + body(List.of(kind), outer, depth) + " ORDER BY 1 LIMIT 1)";
    }
    List<Column> sites = Column.only(Kind.SITE, scope);
    if (kind == Kind.TEXT && !sites.isEmpty() && chance(50)) {
      return "(SELECT own.kind FROM sites own WHERE own.site = "
          + expressions.pick(sites).sql()
          + ")";
    }
    Source from = from(List.of(), depth - 1);
    return "(SELECT %s FROM %s%s)"
        .formatted(
            expressions.aggregate(kind, from.columns),
            from.sql,
            outer.isEmpty() ? "" : " WHERE " + joinConditions.between(outer, from.columns, false));
  }

  /** A condition with a subquery. */
  private String test(List<Column> scope, int depth) {
    Column column = expressions.pick(scope);
    Column second = expressions.pick(scope);
    List<Column> outer = chance(30) ? scope : List.of();
    String not = chance(35) ? "NOT " : "";
    String test =
        switch (random.nextInt(10)) {
          case 0, 1, 2 -> not + "EXISTS (" + query(List.of(Kind.INTEGER), scope, depth) + ")";
          case 3, 4, 5 ->
              column.sql() + " " + not + "IN (" + query(List.of(column.kind()), outer, depth) + ")";
          case 6 ->
              "(%s, %s) %sIN (%s)"
                  .formatted(
                      column.sql(),
                      second.sql(),
                      not,
                      query(List.of(column.kind(), second.kind()), outer, depth));
          case 7 ->
              column.sql()
                  + " "
                  + expressions.pick("> ANY; <> ALL; >= ALL; <= ANY")
                  + " ("
                  + query(List.of(column.kind()), outer, depth)
                  + ")";
          default ->
              column.sql()
                  + " "
                  + expressions.pick("=; >; <=; <>")
                  + " "
                  + scalar(column.kind(), scope, depth);
        };
    return chance(15)
        ? "(" + test + " OR " + expressions.of(Kind.BOOLEAN, scope, 1) + ")"
        : "(" + test + ")";
  }

  private Source from(List<Column> outer, int depth) {
    Source from = source(chance(15) ? outer : List.of(), depth);
    for (int joins = 0; joins < Math.min(2, depth + 1) && chance(joins == 0 ? 40 : 25); joins++) {
      String kind =
          expressions.pick("JOIN; JOIN; JOIN; LEFT JOIN; LEFT JOIN; RIGHT JOIN; FULL JOIN");
      boolean lateral =
          depth > 0 && !kind.startsWith("RIGHT") && !kind.startsWith("FULL") && chance(8);
      List<Kind> kinds = kinds();
      Source next =
          lateral
              ? derived(query(kinds, from.columns, depth - 1), kinds)
              : source(List.of(), depth);
      String condition =
          lateral
              ? "true"
              : joinConditions.between(from.columns, next.columns, kind.startsWith("FULL"));
      from =
          new Source(
              "%s %s %s%s ON %s"
                  .formatted(from.sql, kind, lateral ? "LATERAL " : "", next.sql, condition),
              both(from.columns, next.columns));
    }
    return from;
  }

  private Source source(List<Column> outer, int depth) {
    if (!definitions.isEmpty() && chance(45)) {
      String name = expressions.pick(List.copyOf(definitions.keySet()));
      return aliased(name, requireNonNull(definitions.get(name)));
    }
    List<Kind> kinds = kinds();
    if (depth > 0 && chance(22)) {
      return derived(query(kinds, outer, depth - 1), kinds);
    }
    if (chance(7)) {
      Supplier<String> row =
          () ->
              kinds.stream()
                  .map(
                      kind ->
                          chance(8)
                              ? "CASE WHEN false THEN " + expressions.constant(kind) + " END"
                              : expressions.constant(kind))
                  .collect(Collectors.joining(", ", "(", ")"));
      return derived(
          "VALUES "
              + Stream.generate(row).limit(1 + random.nextInt(5)).collect(Collectors.joining(", ")),
          kinds);
    }
    Table table =
        expressions.pick(
            List.of(
                Table.FLOWS,
                Table.FLOWS,
                Table.FLOWS,
                Table.FIREWALL,
                Table.FIREWALL,
                Table.BLOCKLIST,
                Table.BLOCKLIST,
                Table.SITES));
    String alias = "t" + aliases++;
    String rows =
        windowed && (table == Table.FLOWS || table == Table.FIREWALL)
            ? "(SELECT * FROM " + Schema.name(table) + " WHERE ts >= now() - INTERVAL '20 minutes')"
            : Schema.name(table);
    return new Source(
        rows + " " + alias,
        Schema.columns(table).stream()
            .map(column -> new Column(alias + "." + column.getName(), kindOf(column)))
            .toList());
  }

  private static Kind kindOf(org.muster.core.plan.Column column) {
    return switch (column.getType().getKind()) {
      case TEXT -> column.getName().equals("site") ? Kind.SITE : Kind.TEXT;
      case TIMESTAMP -> Kind.TIME;
      case INET -> Kind.ADDRESS;
      case CIDR -> Kind.NETWORK;
      default -> Kind.valueOf(column.getType().getKind().name());
    };
  }

  private Source derived(String query, List<Kind> kinds) {
    return aliased("(" + query + ")", kinds);
  }

  private Source aliased(String table, List<Kind> kinds) {
    String alias = "t" + aliases++;
    List<String> names = columnNames(kinds.size());
    return new Source(
        "%s %s(%s)".formatted(table, alias, String.join(", ", names)),
        IntStream.range(0, kinds.size())
            .mapToObj(i -> new Column(alias + "." + names.get(i), kinds.get(i)))
            .toList());
  }

  private static List<String> columnNames(int count) {
    return IntStream.range(0, count).mapToObj(i -> "c" + i).toList();
  }

  private static String named(List<String> values) {
    return IntStream.range(0, values.size())
        .mapToObj(i -> values.get(i) + " AS c" + i)
        .collect(Collectors.joining(", "));
  }

  private static List<Column> both(List<Column> first, List<Column> second) {
    return ImmutableList.copyOf(Iterables.concat(first, second));
  }

  private boolean chance(int percent) {
    return expressions.chance(percent);
  }
}
