package org.muster.sql.bind;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.muster.sql.functions.AddressArithmetic;
import org.muster.sql.functions.Arguments;
import org.muster.sql.functions.Functions;
import org.muster.sql.functions.PatternFunctions;
import org.muster.sql.syntax.Rejection;
import org.muster.sql.syntax.Syntax;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;

/** Binds the call of a scalar function or an operator. */
final class FunctionCalls {
  private FunctionCalls() {}

  /** The name as it was written, where the parser has put DuckDB's in its place. */
  static String nameOf(Syntax call) {
    String name = call.text("function_name");
    // The parser puts the functions that have a syntax of their own in the schema "main".
    if (!Set.of("", "main", "pg_catalog").contains(call.text("schema"))) {
      throw call.reject("there is no schema \"" + call.text("schema") + "\"");
    }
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

    if (name.equals("@>") && children.size() == 2) {
      return new ArrayElements(children.getFirst(), binder).containsAll(children.getLast());
    }
    if (name.equals("network") && children.size() == 1) {
      return CastBinder.network(children.getFirst(), binder);
    }

    if (name.equals("host")
        && children.size() == 1
        && isCallOf("broadcast", children.getFirst())
        && children.getFirst().children("children").size() == 1) {
      return AddressArithmetic.lastHost(argumentsOf(children.getFirst(), binder));
    }

    return apply(argumentsOf(call, binder));
  }

  /** {@code array[subscript]}. */
  static Term element(Syntax array, Syntax subscript, TermBinder binder) {
    Constant written = TermBinder.constant(subscript, binder.scope(), SqlType.INTEGER);
    long position = written.isNull() ? 0 : written.asLong();
    return isCallOf("regexp_match", array)
        ? PatternFunctions.matchElement(argumentsOf(array, binder), position)
        : new ArrayElements(array, binder).at(position);
  }

  private static boolean isCallOf(String name, Syntax syntax) {
    return syntax.is("class", "FUNCTION") && nameOf(syntax).equals(name);
  }

  private static Arguments argumentsOf(Syntax call, TermBinder binder) {
    return binder.arguments(nameOf(call), binder.bindAll(call.children("children")));
  }

  static Term apply(Arguments call) {
    return Functions.apply(call).orElseThrow(() -> unknown(call.function()));
  }

  static Rejection unknown(String name) {
    return switch (name) {
      case "asn", "as_name", "country", "geoip" ->
          new Rejection(
              "sites have different databases, so there is no "
                  + name
                  + "(); join with as_networks(...) or country_networks(...), or use muster query --context");
      case "json_agg" -> new Rejection("there is no JSON in answers; use array_agg");
      case "random", "clock_timestamp" ->
          new Rejection(name + "() is not supported: an answer must be repeatable");
      case "regexp_match" ->
          new Rejection("take one group of the match, as in (regexp_match(text, pattern))[1]");
      case "broadcast" ->
          new Rejection(
              "an inet cannot have both a prefix and host bits; write host(broadcast(x))");
      case "row" -> new Rejection("a row of values can only be compared or counted");
      default ->
          Functions.names().contains(name)
              ? new Rejection(name + " is not an aggregate or a window function")
              : Spelling.unknown(
                  "function", name, Sets.union(Functions.names(), AggregateBinder.NAMES));
    };
  }
}
