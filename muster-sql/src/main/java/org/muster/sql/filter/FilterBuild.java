package org.muster.sql.filter;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import org.muster.core.plan.Call.Operator;
import org.muster.core.plan.FilterBitmap;
import org.muster.core.plan.FilterKind;
import org.muster.core.plan.Plan;
import org.muster.core.schema.Schema;
import org.muster.sql.bind.QueryBinder;
import org.muster.sql.distribute.Distributor;
import org.muster.sql.lists.Attachments;
import org.muster.sql.rewrite.Optimizer;
import org.muster.sql.syntax.Parser;
import org.muster.sql.tree.Aggregation;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.QueryTree;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;

/**
 * The query that builds a filter. Its answer is the filter's bitmap, so it names no address. Each
 * row holds a number n, and the bitmap's words 2n and 2n + 1, since an answer has too few rows for
 * one word each.
 */
public record FilterBuild(FilterKind kind) {
  private static final int BITS_PER_ROW = 2 * Long.SIZE;

  /** The addresses that go into the filter. */
  public String sql() {
    String address = Schema.columns(kind.getTable()).get(kind.getColumn()).getName();
    return ("SELECT %s FROM %s WHERE ts >= now() - INTERVAL '%s minutes'"
            + " GROUP BY 1 HAVING count(DISTINCT site) > %s")
        .formatted(
            address,
            Ascii.toLowerCase(kind.getTable().name()),
            kind.getMinutes(),
            kind.getMostSites());
  }

  public Plan plan(Instant asOf) {
    QueryTree common =
        Optimizer.prepare(QueryBinder.bind(Parser.parse(sql()), asOf, Attachments.none()));
    Term hashed =
        Apply.of(
            Operator.BUCKET,
            SqlType.INTEGER,
            Constant.integer(FilterBitmap.BUCKETS),
            common.root().outputs().getFirst());
    Term row = Terms.compute(Operator.DIVIDE, hashed, Constant.integer(BITS_PER_ROW));
    Aggregation lower = word(hashed, 0);
    Aggregation upper = word(hashed, Long.SIZE);
    Node words =
        new Node.Aggregate(
            common.root(),
            ImmutableMap.of(Variable.holding(row), row),
            ImmutableMap.of(lower.newColumn(), lower, upper.newColumn(), upper),
            Node.Aggregate.Step.GROUPED);
    QueryTree bitmap = new QueryTree(words, words.outputs(), List.of("place", "lower", "upper"));
    return Distributor.distribute(Optimizer.optimize(Optimizer.simplify(bitmap)));
  }

  private static Aggregation word(Term bucket, int half) {
    Term bit =
        Apply.of(
            Operator.SHIFT_LEFT,
            SqlType.BIGINT,
            Constant.bigint(1),
            Terms.compute(Operator.BIT_AND, bucket, Constant.integer(Long.SIZE - 1)));
    Term itsHalf = Terms.compute(Operator.BIT_AND, bucket, Constant.integer(Long.SIZE));
    Term isHere = Terms.test(Operator.EQUAL, itsHalf, Constant.integer(half));
    return Aggregation.of(
        Aggregation.Kind.BIT_OR, SqlType.BIGINT, Terms.choose(isHere, bit, Constant.bigint(0)));
  }

  /** The filter that an answer's rows spell. Rows that do not fit it are left out. */
  public static BitSet bitmapOf(long[][] rows) {
    long[] words = new long[FilterBitmap.BUCKETS / Long.SIZE];
    for (long[] row : rows) {
      if (row != null && row.length == 3 && row[0] >= 0 && row[0] < words.length / 2) {
        words[2 * (int) row[0]] |= row[1];
        words[2 * (int) row[0] + 1] |= row[2];
      }
    }
    return BitSet.valueOf(words);
  }
}
