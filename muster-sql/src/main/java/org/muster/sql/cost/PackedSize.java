package org.muster.sql.cost;

import com.google.common.math.DoubleMath;
import java.util.List;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Type;
import org.muster.sql.cost.Cost.Volume;
import org.muster.sql.cost.SampledColumn.Meaning;

/**
 * Estimates the bytes of an exchange's rows. The engine sorts them, and packs each column in about
 * as many bits as its values need, so a value that leads the order is paid for only once.
 */
final class PackedSize {
  /** Most addresses are IPv4. */
  private static final double ADDRESS_BITS = 34;

  /** A sum, or another number of which the sample has no values. */
  private static final double UNKNOWN_BITS = 13;

  private PackedSize() {}

  static Volume of(Exchange exchange, SampledRows rows, Outlook outlook) {
    double count = rows.count();
    double bits = 0;
    for (int position = 0; position < exchange.getTypesCount(); position++) {
      SampledColumn column = rows.columns().get(position);
      double each = bits(exchange.getTypes(position).getKind(), column, rows.size());
      if (position == 0 && each > 0 && count > 0) {
        double distinct = Math.max(1, rows.distinct(List.of(column), outlook));
        double gap = Math.max(2, each + 6 - DoubleMath.log2(distinct));
        each = Math.min(each, 1 + gap * distinct / count);
      }
      bits += each;
    }
    return new Volume(count, count * bits / Byte.SIZE);
  }

  private static double bits(Type.Kind kind, SampledColumn column, int sampled) {
    if (column.isConstant() || column.meaning() == Meaning.SITE) {
      return 0;
    }
    return switch (kind) {
      case INET, CIDR -> ADDRESS_BITS;
      case DOUBLE -> 56;
      case TIMESTAMP, DATE -> DoubleMath.log2(Math.min(column.domain(), 1e9) + 1) + 8;
      case BOOLEAN -> 1;
      default ->
          column.meaning() == Meaning.NUMBER
              ? SampleKernels.meanLength(column.codes(), sampled)
              : Math.min(UNKNOWN_BITS, DoubleMath.log2(column.domain()));
    };
  }
}
