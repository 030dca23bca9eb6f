package org.muster.engine.memory;

import java.util.List;
import java.util.function.Function;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;

/** Tests a site's recent rows, a segment at a time. */
interface SegmentFilter {
  /** Whether it asks for particular addresses, and so is likely to leave the fewest rows. */
  boolean isLookUp();

  /** Of the rows in the bitmap, which are of the segment at this place, those that pass. */
  long[] narrow(int place, long[] bitmap);

  /** An OR is taken apart, since each alternative may read a single address, or have been kept. */
  static SegmentFilter of(Expression condition, Function<Expression, SegmentFilter> whole) {
    Call call = condition.getCall();
    return call.getOperator() == Call.Operator.OR
        ? new AnyOf(call.getArgumentsList().stream().map(each -> of(each, whole)).toList())
        : whole.apply(condition);
  }

  /** Passes the rows that any of the alternatives does. */
  record AnyOf(List<SegmentFilter> alternatives) implements SegmentFilter {
    @Override
    public boolean isLookUp() {
      return alternatives.stream().allMatch(SegmentFilter::isLookUp);
    }

    @Override
    public long[] narrow(int place, long[] bitmap) {
      long[] passing = new long[Bitmaps.WORDS];
      for (SegmentFilter alternative : alternatives) {
        passing = Bitmaps.or(passing, alternative.narrow(place, bitmap));
      }
      return passing;
    }
  }
}
