package org.muster.sql.tree;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.Collections;
import java.util.Set;

/** Deduces which columns tell rows apart, and how few rows there are. */
public final class Uniqueness {
  private Uniqueness() {}

  /** Whether no two rows of the node agree on all of these columns. */
  public static boolean holds(Node node, Set<Variable> columns) {
    return switch (node) {
      case Node.Scan scan ->
          !scan.definition().isStored()
              && !Collections.disjoint(Home.siteColumns(scan).orElseThrow(), columns);
      case Node.Values values -> values.rows().size() <= 1;
      case Node.ListScan _ -> false;
      case Node.Shared shared -> holds(shared.inlined(), columns);
      case Node.Filter filter -> holds(filter.input(), columns);
      case Node.Window window -> holds(window.input(), columns);
      case Node.Sort sort -> mostRows(sort) <= 1 || holds(sort.input(), columns);
      case Node.Project project ->
          holds(
              project.input(),
              plain(Maps.filterKeys(project.assignments(), columns::contains).values()));
      case Node.Aggregate aggregate ->
          aggregate.step() != Node.Aggregate.Step.PARTIAL
              && columns.containsAll(aggregate.keys().keySet());
      case Node.Join join ->
          join.kind() != Node.Join.Kind.FULL
              && holds(join.left(), columns)
              && (join.kind().onlyTests() || matchesOnce(join));
      case Node.Union _, Node.Exchange _, Node.Received _ -> false;
    };
  }

  /** Whether a left row of the join matches at most one right row. */
  public static boolean matchesOnce(Node.Join join) {
    return holds(join.right(), plain(Equality.of(join).stream().map(Equality::right).toList()));
  }

  /** A bound on the node's rows; {@code Long.MAX_VALUE} if none is known. */
  public static long mostRows(Node node) {
    return switch (node) {
      case Node.Values values -> values.rows().size();
      case Node.ListScan scan -> scan.list().getRows();
      case Node.Shared shared -> mostRows(shared.inlined());
      case Node.Aggregate aggregate
          when aggregate.keys().isEmpty() && aggregate.step() != Node.Aggregate.Step.PARTIAL ->
          1;
      case Node.Sort sort when sort.limit() != null -> sort.limit();
      case Node.Join join when join.kind().onlyTests() -> mostRows(join.left());
      case Node.Scan _, Node.Join _, Node.Union _, Node.Received _ -> Long.MAX_VALUE;
      case Node.Filter _,
          Node.Project _,
          Node.Aggregate _,
          Node.Sort _,
          Node.Window _,
          Node.Exchange _ ->
          mostRows(node.inputs().getFirst());
    };
  }

  /** The terms that are just columns. */
  public static Set<Variable> plain(Collection<Term> terms) {
    return Sets.newLinkedHashSet(Iterables.filter(terms, Variable.class));
  }
}
