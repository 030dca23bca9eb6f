package org.muster.engine.memory;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Type;
import org.muster.engine.memory.expressions.Constants;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.NarrowVector;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/**
 * Finds the rows that could meet a condition on particular addresses. It looks those up in the
 * column's dictionary, and then reads only the rows' codes, or nothing if the site has seen none of
 * the addresses. It may pass too many rows, since the condition itself is tested afterwards.
 */
interface AddressSieve {
  /** A bitmap of the segment's rows. */
  long[] candidates(Segment segment);

  /** For an address that equals a constant, or is in a list or a network, and for AND. */
  static Optional<AddressSieve> of(Expression condition, CodedRows rows) {
    List<Expression> operands = condition.getCall().getArgumentsList();
    return switch (condition.getCall().getOperator()) {
      case AND -> operands.stream().flatMap(operand -> of(operand, rows).stream()).findFirst();
      case EQUAL -> of(operands, rows).or(() -> of(operands.reversed(), rows));
      case IN, IP_IN -> of(operands, rows);
      default -> Optional.empty();
    };
  }

  /** The first operand is the subject, and the others must be constants. */
  private static Optional<AddressSieve> of(List<Expression> operands, CodedRows rows) {
    Expression subject = operands.getFirst();
    List<Expression> constants = operands.subList(1, operands.size());
    // An address whose subnet is a given network is in that network.
    Expression address =
        subject.getCall().getOperator() == Call.Operator.SUBNET
                && constants.getFirst().getType().getKind() == Type.Kind.CIDR
            ? subject.getCall().getArguments(0)
            : subject;
    if (!address.hasColumn()
        || !rows.source().isAddress(address.getColumn())
        || !constants.stream().allMatch(constant -> constant.getLiteral().hasNetwork())) {
      return Optional.empty();
    }
    Rows networks =
        Constants.column(
            constants.stream().map(Expression::getLiteral).toList(),
            constants.getFirst().getType());
    AddressDictionary dictionary = rows.dictionaryOf(address.getColumn());
    return Optional.of(
        among(
            rows.source().vectorOf(address.getColumn()),
            codesIn(networks, dictionary),
            dictionary.size()));
  }

  /** The codes of the addresses that are among these addresses, or in these networks. */
  private static BitSet codesIn(Rows networks, AddressDictionary dictionary) {
    int[] codes = dictionary.codesInOrder();
    long[] first = new long[AddressDictionary.FIELDS.size()];
    long[] last = new long[first.length];
    BitSet ranks = new BitSet();
    for (int row = 0; row < networks.size(); row++) {
      Band.endsOf(networks, row, first, last);
      ranks.set(
          dictionary.countBefore(first[0], first[1], first[2], false),
          dictionary.countBefore(last[0], last[1], last[2], true));
    }
    BitSet found = new BitSet();
    ranks.stream().forEach(rank -> found.set(codes[rank]));
    return found;
  }

  private static AddressSieve among(int vector, BitSet wanted, int codes) {
    long[] words = Arrays.copyOf(wanted.toLongArray(), Math.ceilDiv(codes, Long.SIZE));
    Vector room = new Vector(Field.INTEGER);
    return segment -> {
      NarrowVector stored = segment.vector(vector);
      int next = wanted.nextSetBit((int) stored.least());
      long[] bitmap = new long[Bitmaps.WORDS];
      if (next >= 0 && next <= stored.greatest()) {
        mark(segment.read(vector, room), segment.size(), words, bitmap);
      }
      return bitmap;
    };
  }

  private static void mark(long[] codes, int size, long[] wanted, long[] bitmap) {
    for (int first = 0; first < size; first += Long.SIZE) {
      long bits = 0;
      for (int row = Math.min(size, first + Long.SIZE) - 1; row >= first; row--) {
        int code = (int) codes[row];
        bits = bits << 1 | (wanted[code >>> 6] >>> code & 1);
      }
      bitmap[first >>> 6] = bits;
    }
  }
}
