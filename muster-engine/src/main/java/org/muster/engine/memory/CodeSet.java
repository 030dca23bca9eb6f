package org.muster.engine.memory;

import com.google.common.base.Suppliers;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.Supplier;
import org.muster.engine.kernels.Dictionaries;

/** An immutable set of one dictionary's addresses, with a bit for each code. Thread-safe. */
final class CodeSet {
  /** With more ranges, searching for each never pays. */
  private static final int MOST_RANGES = Segment.MOST_ROWS / 32;

  private final BitSet codes;
  private final SerialsByCode serialOfCode;
  private final int size;
  private final Supplier<long[]> bits;
  private Supplier<long[]> bitsOfSerials = Suppliers.memoize(this::markSerials);
  private final Supplier<Optional<int[]>> ranges = Suppliers.memoize(this::findRanges);

  /** The table is the dictionary's. */
  CodeSet(BitSet codes, SerialsByCode serialOfCode) {
    this.codes = codes;
    this.serialOfCode = serialOfCode;
    size = serialOfCode.size();
    bits =
        Suppliers.memoize(() -> Arrays.copyOf(codes.toLongArray(), Math.ceilDiv(size, Long.SIZE)));
  }

  /** From a bit for each serial number. */
  CodeSet(long[] serials, int[] codeOfSerial, SerialsByCode serialOfCode) {
    this(BitSet.valueOf(Dictionaries.moveBits(serials, codeOfSerial)), serialOfCode);
    bitsOfSerials = () -> serials;
  }

  CodeSet complement() {
    BitSet others = codes.get(0, size);
    others.flip(0, size);
    return new CodeSet(others, serialOfCode);
  }

  CodeSet and(CodeSet other) {
    BitSet both = codes.get(0, size);
    both.and(other.codes);
    return new CodeSet(both, serialOfCode);
  }

  CodeSet or(CodeSet other) {
    BitSet either = codes.get(0, size);
    either.or(other.codes);
    return new CodeSet(either, serialOfCode);
  }

  /** With both of its other forms. */
  long mostBytes() {
    return 3L * size / Byte.SIZE;
  }

  boolean isEmpty() {
    return codes.isEmpty();
  }

  /** Whether it has at most a quarter of the addresses. */
  boolean isSparse() {
    return codes.cardinality() <= size / 4;
  }

  boolean isFull() {
    return codes.nextClearBit(0) >= size;
  }

  long[] bits() {
    return bits.get();
  }

  /** The same by serial number, which is what segments store. */
  long[] bitsOfSerials() {
    return bitsOfSerials.get();
  }

  private long[] markSerials() {
    return serialOfCode.moveBits(bits());
  }

  /** Present if the set has exactly one address. */
  Optional<Integer> onlySerial() {
    return ranges()
        .filter(ends -> ends.length == 2 && ends[1] == ends[0] + 1)
        .map(ends -> serialOfCode.get(ends[0]));
  }

  /** For each range of codes, its first and the one after its last. Empty if they are many. */
  Optional<int[]> ranges() {
    return ranges.get();
  }

  private Optional<int[]> findRanges() {
    IntArrayList ends = new IntArrayList();
    for (int from = codes.nextSetBit(0); from >= 0; from = codes.nextSetBit(ends.topInt())) {
      if (ends.size() == 2 * MOST_RANGES) {
        return Optional.empty();
      }
      ends.add(from);
      ends.add(codes.nextClearBit(from));
    }
    return Optional.of(ends.toIntArray());
  }
}
