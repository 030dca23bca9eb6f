package org.muster.sql.passes;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.muster.core.plan.BucketSet;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;

/** Terms that hash keys into buckets, so that a hint need not hold the keys themselves. */
final class Buckets {
  static final int MOST = 1 << 22;

  private Buckets() {}

  /** Whether the terms can be hashed, also in rows that the query itself would have dropped. */
  static boolean suit(Collection<Term> key) {
    return !key.isEmpty()
        && key.stream()
            .allMatch(
                term ->
                    Terms.cannotFail(term)
                        && (term.type().isInteger()
                            || !(term.type().isNumber() || term.type().equals(SqlType.DIGITS))));
  }

  static Term of(Collection<? extends Term> key, int buckets) {
    List<Term> arguments = new ArrayList<>(List.of(Constant.integer(buckets)));
    arguments.addAll(key);
    return Apply.of(Operator.BUCKET, SqlType.INTEGER, arguments);
  }

  static Term among(Collection<? extends Term> key, int buckets, List<Integer> listed) {
    String set = BucketSet.text(listed.stream().mapToInt(Integer::intValue));
    List<Term> arguments = new ArrayList<>(List.of(Constant.integer(buckets), Constant.text(set)));
    arguments.addAll(key);
    return Apply.of(Operator.IN_BUCKETS, SqlType.BOOLEAN, arguments);
  }
}
