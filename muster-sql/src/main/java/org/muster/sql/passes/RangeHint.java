package org.muster.sql.passes;

import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.rewrite.RefineInexactNumerics;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Folding;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Ties;
import org.muster.sql.tree.Uniqueness;

/**
 * Compares rows with a value of the whole pact, such as an average, without sending them all. The
 * hint is a constant a little short of that value, and sites send only the rows beyond it. The
 * second pass computes the value again, and the proof is that a row at the constant would not
 * match.
 *
 * @param condition the join's comparison, which reads the large side only through {@code ofRow}
 * @param above whether rows match by being above the value, rather than below it
 */
record RangeHint(Sides sides, Term condition, Term ofRow, Term value, boolean above)
    implements Hint {
  /** Steps of the {@link LogScale} by which the value may move between the passes. */
  private static final int SPARE_STEPS = 2;

  /** No constant that is larger fits every type of number. */
  private static final double GREATEST = 1e18;

  /** Empty unless the small side is one row, and the join compares a number with it. */
  static Optional<RangeHint> of(Sides sides) {
    // The join and its proof may each compute the value, so both must get the same.
    if (Uniqueness.mostRows(sides.small()) > 1 || Ties.mayVary(sides.small())) {
      return Optional.empty();
    }
    for (Term condition : sides.join().conditions()) {
      Term written = RefineInexactNumerics.asWritten(condition);
      boolean greater = written.is(Operator.GREATER) || written.is(Operator.GREATER_OR_EQUAL);
      if (greater || written.is(Operator.LESS) || written.is(Operator.LESS_OR_EQUAL)) {
        for (int place = 0; place < 2; place++) {
          var hint =
              new RangeHint(
                  sides,
                  condition,
                  withoutCasts(((Apply) written).argument(place)),
                  ((Apply) written).argument(1 - place),
                  greater == (place == 0));
          if (hint.isSound()) {
            return Optional.of(hint);
          }
        }
      }
    }
    return Optional.empty();
  }

  /** A cast between numbers keeps their order. */
  private static Term withoutCasts(Term term) {
    return term instanceof Apply cast
            && cast.is(Operator.CAST)
            && cast.argument(0).type().isNumber()
        ? withoutCasts(cast.argument(0))
        : term;
  }

  private boolean isSound() {
    return sides.spans(ofRow, value)
        && ofRow.type().isNumber()
        && value.type().isNumber()
        && Terms.cannotFail(ofRow)
        && matchesAt(constant(0)).readsOnly(sides.small().outputs());
  }

  private Term matchesAt(Term constant) {
    return condition.replace(part -> part.equals(ofRow) ? constant : null);
  }

  @Override
  public Node target() {
    return sides.join();
  }

  @Override
  public int mostFindings(Margins margins) {
    return 1;
  }

  @Override
  public List<Probe> probes(Margins margins, int buckets) {
    return List.of(new Probe(Subtrees.optimized(sides.small()), LogScale.encode(value)));
  }

  @Override
  public Optional<Followed> follow(
      Node target, List<List<Integer>> findings, Margins margins, int buckets) {
    if (findings.getFirst().isEmpty()) {
      return Optional.empty();
    }
    int code = findings.getFirst().getFirst();
    int spare = SPARE_STEPS * margins.leaders();
    double limit = LogScale.decode(above ? code - spare : code + 1 + spare);
    Operator beyond = above ? Operator.GREATER : Operator.LESS;
    Sides now = sides.in(target);
    Node large = new Node.Filter(now.large(), Terms.test(beyond, ofRow, constant(limit)));

    return Optional.of(
        new Followed(
            now.withLarge(large),
            Subtrees.ifAny(Subtrees.optimized(now.small()), matchesAt(constant(limit)))));
  }

  private Term constant(double limit) {
    SqlType type = ofRow.type();
    if (!type.isExact()) {
      return new Constant(type, limit);
    }
    double most = type.equals(SqlType.INTEGER) ? Integer.MAX_VALUE : GREATEST;
    double whole = Math.clamp(above ? Math.floor(limit) : Math.ceil(limit), -most, most);
    return Folding.fold(Terms.cast(Constant.bigint((long) whole), type));
  }

  @Override
  public List<List<Integer>> example() {
    return List.of(List.of(above ? LogScale.CODES - 1 : 0));
  }

  @Override
  public String describe(Margins margins) {
    return "A comparison with a value of the whole pact: pass 1 estimates the value. Pass 2 sends"
        + " the rows that come near it, and proves that it has not moved past them";
  }
}
