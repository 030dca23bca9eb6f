package org.muster.data.sql.bind;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.muster.core.plan.Call.Operator;
import org.muster.data.sql.syntax.Rejection;
import org.muster.data.sql.syntax.Syntax;
import org.muster.data.sql.tree.Constant;
import org.muster.data.sql.tree.Term;
import org.muster.data.sql.tree.Terms;

/** The scalar functions and operators, by name. Each family adds its own. */
final class Functions {
  private record Entry(int fewest, int most, Function<Arguments, Term> build) {}

  private static final Functions ALL = new Functions();

  private final Map<String, Entry> entries = new TreeMap<>();

  private Functions() {
    add("greatest", 1, 16, call -> Comparisons.extreme(Operator.GREATER_OR_EQUAL, call.terms()));
    add("least", 1, 16, call -> Comparisons.extreme(Operator.LESS_OR_EQUAL, call.terms()));
    add(
        "nullif",
        2,
        call -> {
          Term equal = Comparisons.compare(Operator.EQUAL, call.get(0), call.get(1));
          Term value = Conversions.unify(call.terms()).getFirst();
          Term kept =
              call.get(0).type().isInteger() && value.type().isInteger() ? call.get(0) : value;
          return Terms.choose(equal, Constant.nullOf(kept.type()), kept);
        });
    NumberFunctions.addTo(this);
    TextFunctions.addTo(this);
    Patterns.addTo(this);
    TimeFunctions.addTo(this);
    AddressFunctions.addTo(this);
  }

  /** Adds a function under each of its names, which are separated by spaces. */
  void add(String names, int fewest, int most, Function<Arguments, Term> build) {
    Splitter.on(' ')
        .split(names)
        .forEach(name -> entries.put(name, new Entry(fewest, most, build)));
  }

  void add(String names, int count, Function<Arguments, Term> build) {
    add(names, count, count, build);
  }

  /** The name as it was written, where the parser has put DuckDB's in its place. */
  static String nameOf(Syntax call) {
    String name = call.text("function_name");
    return switch (name) {
      case "count_star" -> "count";
      case "quantile_cont" -> "percentile_cont";
      case "quantile_disc" -> "percentile_disc";
      case "date_part" -> call.is("schema", "main") ? "extract" : name;
      default -> name;
    };
  }

  static Term bind(Syntax call, TermBinder binder) {
    String name = nameOf(call);
    List<Syntax> children = call.children("children");
    if (call.has("filter") || call.flag("distinct") || call.child("order_bys").has("orders")) {
      throw unknown(name);
    }
    Optional<Term> interval = Intervals.bind(call, binder);
    if (interval.isPresent()) {
      return interval.get();
    }
    if (children.stream().anyMatch(child -> child.has("alias"))) {
      throw new Rejection("arguments cannot be passed by name");
    }

    if (name.equals("network") && children.size() == 1) {
      return AddressFunctions.network(children.getFirst(), binder);
    }

    return apply(new Arguments(name, binder.bindAll(children), binder.scope().statement()));
  }

  static Term apply(Arguments call) {
    String name = call.function();
    Entry entry = ALL.entries.get(name);
    if (entry == null) {
      throw unknown(name);
    }
    if (call.size() < entry.fewest || call.size() > entry.most) {
      String count =
          entry.fewest == entry.most ? "" + entry.most : entry.fewest + " to " + entry.most;
      throw new Rejection(name + " takes " + count + " arguments, not " + call.size());
    }
    return entry.build.apply(call);
  }

  static Rejection unknown(String name) {
    return switch (name) {
      case "array_agg", "json_agg" ->
          new Rejection(
              "there are no arrays in answers; use string_agg(x::text, ',' ORDER BY x::text)");
      case "random", "clock_timestamp" ->
          new Rejection(name + "() is not supported: an answer must be repeatable");
      case "row" -> new Rejection("a row of values can only be compared or counted");
      default ->
          ALL.entries.containsKey(name)
              ? new Rejection(name + " is not an aggregate or a window function")
              : Spelling.unknown(
                  "function", name, Sets.union(ALL.entries.keySet(), Aggregates.NAMES));
    };
  }
}
