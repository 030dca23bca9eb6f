package org.muster.engine.memory;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Type;
import org.muster.core.runtime.SplitMix;
import org.muster.engine.memory.expressions.Constants;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/**
 * Finds the few rows that could meet a condition on particular addresses, by reading one field in
 * its stored form. It may pass too many rows, since the condition itself is tested afterwards.
 */
interface AddressSieve {
  /** A bitmap of the segment's rows. The array is room to work in. */
  long[] candidates(Segment segment, int[] room);

  /** For an address that equals a constant, or is in a list or a network, and for AND and OR. */
  static Optional<AddressSieve> of(Expression condition, List<Type> types) {
    List<Expression> operands = condition.getCall().getArgumentsList();
    Stream<Optional<AddressSieve>> parts = operands.stream().map(operand -> of(operand, types));
    return switch (condition.getCall().getOperator()) {
      case AND -> parts.flatMap(Optional::stream).findFirst();
      case OR ->
          parts
              .reduce((one, other) -> one.flatMap(first -> other.map(first::or)))
              .flatMap(either -> either);
      case EQUAL, IN, IP_IN -> of(operands.getFirst(), operands.subList(1, operands.size()), types);
      default -> Optional.empty();
    };
  }

  private static Optional<AddressSieve> of(
      Expression subject, List<Expression> constants, List<Type> types) {
    // An address whose subnet is a given network is in that network.
    Expression address =
        subject.getCall().getOperator() == Call.Operator.SUBNET
                && constants.getFirst().getType().getKind() == Type.Kind.CIDR
            ? subject.getCall().getArguments(0)
            : subject;
    if (!address.hasColumn()
        || types.get(address.getColumn()).getKind() != Type.Kind.INET
        || !constants.stream().allMatch(constant -> constant.getLiteral().hasNetwork())) {
      return Optional.empty();
    }
    int[] fields = Field.positions(types, List.of(address.getColumn()));
    Type type = constants.getFirst().getType();
    Rows values = Constants.column(constants.stream().map(Expression::getLiteral).toList(), type);
    if (type.getKind() == Type.Kind.CIDR) {
      return values.size() == 1 ? Optional.of(inNetwork(fields, values)) : Optional.empty();
    }
    Vector lows = values.vector(2);
    return Optional.of(
        values.size() == 1
            ? between(fields[2], lows.value(0), lows.value(0))
            : among(fields[2], lows));
  }

  private static AddressSieve inNetwork(int[] fields, Rows network) {
    boolean v4 = network.vector(0).value(0) == 4;
    long bits = network.vector(3).value(0) + (v4 ? 32 : 0);
    long first = network.vector(v4 ? 2 : 1).value(0);
    return between(fields[v4 ? 2 : 1], first, first | (bits >= Long.SIZE ? 0 : -1L >>> bits));
  }

  private static AddressSieve between(int field, long least, long greatest) {
    return (segment, room) ->
        Bitmaps.ofRows(
            room,
            segment.vector(field).select(Segment.EVERY_ROW, segment.size(), least, greatest, room));
  }

  /** A Bloom filter with one hash, which passes about one in a hundred of the other rows. */
  private static AddressSieve among(int field, Vector lows) {
    long[] marks = new long[Math.max(256, 2 * Integer.highestOneBit(lows.size()))];
    for (int row = 0; row < lows.size(); row++) {
      int hash = hash(lows.value(row));
      marks[(hash >>> 6) & (marks.length - 1)] |= 1L << hash;
    }
    Vector stored = new Vector(Field.UBIGINT);
    return (segment, room) -> {
      stored.clear();
      segment.appendTo(field, stored, Segment.EVERY_ROW, segment.size());
      long[] values = stored.values();
      long[] bitmap = new long[Bitmaps.WORDS];
      for (int row = 0, size = segment.size(); row < size; row++) {
        int hash = hash(values[row]);
        if ((marks[(hash >>> 6) & (marks.length - 1)] >>> hash & 1) != 0) {
          bitmap[row >>> 6] |= 1L << row;
        }
      }
      return bitmap;
    };
  }

  private static int hash(long value) {
    return (int) ((value * SplitMix.GOLDEN_RATIO) >>> Integer.SIZE);
  }

  private AddressSieve or(AddressSieve other) {
    return (segment, room) ->
        Bitmaps.or(candidates(segment, room), other.candidates(segment, room));
  }
}
