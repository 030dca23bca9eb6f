package org.muster.sql.distribute;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.muster.core.plan.Call.Operator;
import org.muster.core.plan.Table;
import org.muster.sql.tree.Home;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.TimeBand;
import org.muster.sql.tree.Variable;
import org.muster.sql.tree.Variety;

/**
 * Gives a join on a band of time one more equality, on buckets as wide as the band. A row's band
 * touches two buckets, so one side's rows are offered to both. A hot key then costs the pairs
 * within those buckets, and not all its rows squared. This is done where the join runs, so nothing
 * more is sent.
 */
final class BandJoins {
  /** A wider band would leave too few buckets in a usual window to pay for the copies. */
  private static final long WIDEST = Duration.ofMinutes(5).toNanos() / 1000;

  private BandJoins() {}

  static Node bucket(Node node) {
    Node over = node.mapInputs(BandJoins::bucket);
    if (!(over instanceof Node.Join join)
        || join.kind() == Node.Join.Kind.FULL
        || join.inputs().stream().anyMatch(Home::isConstant)) {
      return over;
    }
    Node.Join oriented =
        join.kind() == Node.Join.Kind.INNER && readsFlows(join.right()) && !readsFlows(join.left())
            ? join.with(join.right(), join.left())
            : join;
    return TimeBand.of(oriented)
        .filter(band -> band.width() <= WIDEST)
        .<Node>map(band -> new Node.Project(bucket(oriented, band), Terms.identity(join.outputs())))
        .orElse(join);
  }

  /** A left row is in one bucket, so it meets each right row at most once. */
  private static Node bucket(Node.Join join, TimeBand band) {
    Variable step = new Variable("step", SqlType.INTERVAL, Variety.FEW);
    Node steps =
        new Node.Values(
            List.of(step),
            List.of(List.of(TimeBand.interval(0)), List.of(TimeBand.interval(band.width()))));
    Term first = TimeBand.bucket(band.width(), TimeBand.plus(band.right(), band.from()));
    Variable offered = Variable.holding(first);
    // Directly below a join, an exchange would be taken for the side whose hot keys may be spread.
    Node rows = new Node.Project(join.right(), Terms.identity(join.right().outputs()));
    Node twice =
        new Node.Join(Node.Join.Kind.INNER, rows, steps, List.of())
            .extend(Map.of(offered, Terms.compute(Operator.ADD, first, step)));
    List<Term> conditions = new ArrayList<>(join.conditions());
    conditions.addFirst(
        Terms.test(Operator.EQUAL, TimeBand.bucket(band.width(), band.left()), offered));
    return join.with(join.left(), twice, conditions);
  }

  /** Flows are the larger table, and so the worse to copy. */
  private static boolean readsFlows(Node node) {
    return node.contains(part -> part instanceof Node.Scan scan && scan.table() == Table.FLOWS);
  }
}
