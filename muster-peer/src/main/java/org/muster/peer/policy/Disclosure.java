package org.muster.peer.policy;

import java.util.EnumMap;
import java.util.Map;
import org.muster.core.execution.Engine;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Project;
import org.muster.core.plan.Sort;
import org.muster.core.plan.Type;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.core.query.Query;

/**
 * A bound on what one question can tell its asker about this site's logs.
 *
 * <p>All of it passes through the site's contribution, and all of it passes through the result. So
 * the site is charged for whichever of the two can carry less. Statistics, and totals for {@link
 * WidespreadKeys widespread addresses}, are charged to larger budgets than everything else.
 */
final class Disclosure {
  /** A disclosed row is as much as two addresses, or an address and an exact time. */
  private static final double ROW_BITS = 2 * Weight.IDENTIFIER;

  /**
   * A question tells a little even if it gets no rows: whether it failed or was declined, how long
   * it took, and what a decline says is left. EXPLAIN ANALYZE tells as much again for each stage.
   */
  private static final Size OUTCOME = new Size(128, 128);

  /** The shortest that an address is in a text, with what parts it from the next: "1.2.3.4 ". */
  private static final double WRITTEN_ADDRESS_BYTES = 8;

  static final double MOST_RESULT_ROWS = Engine.MAX_ANSWER_ROWS;

  /** All the bits of some rows, and how many of them can say who or when. */
  private record Size(double bits, double identifying) {
    Size plus(Size other) {
      return new Size(bits + other.bits, identifying + other.identifying);
    }

    Size times(double count) {
      return count == 0 ? new Size(0, 0) : new Size(bits * count, identifying * count);
    }

    Size atLeast(Size other) {
      return new Size(Math.max(bits, other.bits), Math.max(identifying, other.identifying));
    }

    /** The default budgets allow twice as many bits in all as identifying ones. */
    double burden() {
      return Math.max(bits, 2 * identifying);
    }
  }

  private enum Kind {
    STATISTICS,
    WIDESPREAD_TOTALS,
    RECORDS
  }

  private final PlanBounds bounds;
  private final Size result;
  private final Size outcome;
  private final Kind shown;

  Disclosure(Query query) throws Declined {
    bounds = new PlanBounds(query.getPlan());
    double rows = Math.min(bounds.result().rows(), MOST_RESULT_ROWS);
    int announced = query.getTerms().getAnnouncedRows();
    rows = announced > 0 ? Math.min(rows, announced) : rows;
    Size byRows = inOrder(rowOf(bounds.result()), rows, sortedValues(query.getPlan())).times(rows);
    Size byBytes = ofAnswer(rows, query.getTerms().getAnnouncedBytes());
    result =
        query.getTerms().getAnnouncedBytes() > 0 && byBytes.burden() < byRows.burden()
            ? byBytes
            : byRows;
    shown = kindOf(query, bounds);
    boolean analysed = query.getPlan().getExplanationsCount() > 0;
    outcome = OUTCOME.times(analysed ? 1 + query.getPlan().getStagesCount() : 1);
  }

  private static Kind kindOf(Query query, PlanBounds bounds) {
    if (bounds.isStatistics()) {
      return Kind.STATISTICS;
    }
    // An asker that picks the sites can subtract two answers, and so has one site's own totals.
    return !query.getTerms().hasSites() && WidespreadKeys.areAllThatShow(query.getPlan())
        ? Kind.WIDESPREAD_TOTALS
        : Kind.RECORDS;
  }

  /** Whether the result is nothing but a column of addresses. */
  static boolean isBlocklist(Plan plan) {
    return plan.getColumnsCount() == 1 && plan.getColumns(0).getType().getKind() == Type.Kind.INET;
  }

  /** What a question costs that has run, whether or not any rows leave. */
  Map<Resource, Long> ofRunning() {
    // A question about widespread addresses can still be made to fail on a rare one.
    return charge(outcome, bounds.isStatistics() ? Kind.STATISTICS : Kind.RECORDS);
  }

  /** The most that the question can cost a site, whatever its logs hold. */
  Map<Resource, Long> atMost() {
    return charge(result.plus(outcome), shown);
  }

  /** What the question costs beyond that, if this contribution leaves. */
  Map<Resource, Long> ofReleasing(Bundle contribution) throws Declined {
    Size sent = sizeOf(contribution);
    // Both figures come from one place. Otherwise a plan could send addresses spread thinly over
    // many counts, gather them into few values, and pay for neither.
    return charge(sent.burden() < result.burden() ? sent : result, shown);
  }

  /**
   * What a copy of a released contribution costs that is for another root. It can lead to a result
   * of its own, since the asker can take one query to many roots, and contribute other rows for
   * each.
   */
  Map<Resource, Long> ofCopying(Bundle contribution) throws Declined {
    boolean isPaidInFull = sizeOf(contribution).burden() < result.burden();
    return isPaidInFull ? Map.of() : atMost();
  }

  /** What a copy costs that goes to the asker itself, which need not run the rest of the plan. */
  Map<Resource, Long> ofShowing(Bundle contribution) throws Declined {
    return charge(sizeOf(contribution), Kind.RECORDS);
  }

  private Size sizeOf(Bundle contribution) throws Declined {
    Size sent = new Size(0, 0);
    for (Batch batch : contribution.getBatchesList()) {
      RowBound relation = bounds.sentOn(batch.getExchange());
      Size rows = shortestRowOf(relation).times((double) batch.getRows());
      if (relation.hasValueOfAnyLength()) {
        // The bytes alone would not do: the addresses of a sweep pack into a few bits each.
        Size whole = rows.atLeast(ofPacked(batch.getData().size()));
        Size apart = rows.plus(ofPacked(batch.getTextBytes()));
        boolean hasOnlyStoredTexts = batch.getTextBytes() > 0 && !relation.hasBuiltText();
        rows = hasOnlyStoredTexts && apart.burden() < whole.burden() ? apart : whole;
      }
      // The number of rows tells something too, even if they have no columns.
      sent = sent.plus(rows).plus(new Size(Weight.COUNT_BITS, Weight.COUNT_BITS));
    }
    return sent;
  }

  /**
   * How many values are possible, if the result is one column that has just been masked and then
   * sorted. Infinite otherwise. The column's weight cannot say this: a stored number counts as 16
   * bits, but the asker can put millions of different ones in its own logs.
   */
  private static double sortedValues(Plan plan) {
    Sort sort = plan.getResult().getSort();
    Project columns = sort.getInput().getProject();
    return sort.getKeysCount() > 0 && columns.getExpressionsCount() == 1
        ? ExpressionBounds.valuesLeftByMask(columns.getExpressions(0).getCall())
        : Double.POSITIVE_INFINITY;
  }

  /**
   * What each of up to n sorted values carries. Their order tells nothing, so with v possible
   * values there are C(v + n, n) results, which is at most (e (v + n) / n)^n. A scout's result is
   * like this.
   */
  private static Size inOrder(Size row, double rows, double values) {
    double bits = Weight.log2(Math.E * (values + rows) / rows);
    Weight packed = Weight.packed(bits, Weight.Detail.IDENTITY);
    return bits < row.bits()
        ? new Size(bits, Math.min(row.identifying(), packed.identifying()))
        : row;
  }

  /** A text that shows as it is stored names no more addresses than can be written out in it. */
  private Size ofAnswer(double rows, int bytes) {
    Size packed = ofPacked(bytes);
    if (bounds.result().hasBuiltText()) {
      return packed;
    }
    double selected = shortestRowOf(bounds.result()).times(rows).identifying();
    double written = Weight.IDENTIFIER * bytes / WRITTEN_ADDRESS_BYTES;
    return new Size(packed.bits(), Math.min(packed.identifying(), selected + written));
  }

  /** Bytes that a plan can have filled as it likes. */
  private static Size ofPacked(long bytes) {
    Weight encoded = Weight.packed(8.0 * bytes, Weight.Detail.IDENTITY);
    return new Size(encoded.bits(), encoded.identifying());
  }

  /** What a row carries however short its texts are. Each can be an address, written out. */
  private Size shortestRowOf(RowBound relation) {
    return rowOf(
        relation.withTextsAs(bounds.recodesAddresses() ? Weight.ADDRESS : Weight.CONSTANT));
  }

  private Size rowOf(RowBound relation) {
    Size row = new Size(0, 0);
    for (Weight value : relation.columns()) {
      row =
          row.plus(
              new Size(
                  value.bits(),
                  bounds.recodesAddresses() ? value.identifyingIfRecoded() : value.identifying()));
    }
    return row;
  }

  private static Map<Resource, Long> charge(Size size, Kind kind) {
    Map<Resource, Long> amounts = new EnumMap<>(Resource.class);
    long bytes = (long) Math.ceil(size.bits() / Byte.SIZE);
    if (kind == Kind.WIDESPREAD_TOTALS) {
      amounts.put(Resource.WIDESPREAD_BYTES, bytes);
    }
    if (kind != Kind.RECORDS) {
      amounts.put(Resource.STATISTICS_BYTES, bytes);
    } else {
      amounts.put(Resource.DISCLOSED_BYTES, bytes);
      amounts.put(Resource.DISCLOSED_ROWS, (long) Math.ceil(size.identifying() / ROW_BITS));
    }
    return amounts;
  }
}
