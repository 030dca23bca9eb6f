package org.muster.engine.rows.packing;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.Arrays;
import org.muster.engine.rows.Bits;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.Vector;

/**
 * Packs numbers in blocks, each in the form that suits it.
 *
 * <p>A block holds either each number's excess over the least, or the gaps between neighbours,
 * which is how sorted addresses get small. Those take a fixed number of bits each, or a code that
 * fits their length: how many bits a number has beyond the block's usual count, in unary, and then
 * the number without its leading one. That is within a quarter of a bit of the best for random
 * gaps, and also bears the heavy tail of sums.
 */
public final class NumberPacking {
  private static final int BLOCK = 64;
  private static final int WIDTH_BITS = 7;
  private static final int MOST_BITS_PER_NUMBER = 128;
  private static final int MOST_BITS_PER_BLOCK = 160;

  private static final int GAPS = 1;
  private static final int CODED = 2;

  private final Bits bits = new Bits();
  private final long[] block = new long[BLOCK];
  private final int[] lengths = new int[BLOCK];
  private final int[] extras = new int[BLOCK];

  void write(long[] values, int count, CodedOutputStream out) throws IOException {
    if (count < 2 || Arrays.mismatch(values, 0, count - 1, values, 1, count) < 0) {
      writeRepeated(count == 0 ? 0 : values[0], out);
      return;
    }
    bits.start(mostBits(count));
    for (int from = 0; from < count; from += BLOCK) {
      writeBlock(values, from, Math.min(count, from + BLOCK));
    }
    out.writeUInt32NoTag(bits.length());
    bits.send(out);
  }

  /** Stands for any number of this value. */
  static void writeRepeated(long value, CodedOutputStream out) throws IOException {
    out.writeUInt32NoTag(0);
    out.writeSInt64NoTag(value);
  }

  /** The vector must be empty. */
  void read(CodedInputStream in, Vector target, int count) throws IOException {
    int length = in.readUInt32();
    if (length == 0) {
      target.repeat(in.readSInt64(), count);
      return;
    }
    if (length < 0 || length > mostBits(count)) {
      throw QueryException.damagedBatch();
    }
    bits.receive(in, length, mostBits(BLOCK));
    target.grow(count);
    long[] values = target.values();
    for (int from = 0; from < count; from += BLOCK) {
      readBlock(values, from, Math.min(count, from + BLOCK));
      bits.checkWithinEnd();
    }
    bits.checkAllRead();
  }

  private void writeBlock(long[] values, int from, int to) {
    long before = from == 0 ? 0 : values[from - 1];
    if (values[from] == values[to - 1]
        && Arrays.mismatch(values, from, to - 1, values, from + 1, to) < 0) {
      writeHeader(0, 0, values[from] - before);
      return;
    }
    int count = to - from;
    long[] numbers = block;
    long descents = 0;
    long previous = before;
    for (int i = 0; i < count; i++) {
      long value = values[from + i];
      numbers[i] = value - previous;
      descents += (value - previous) >>> 63;
      previous = value;
    }
    // A descent costs 128 bits. One may be the seam between two sorted runs of far-apart numbers.
    if (descents == 0 || (descents == 1 && Math.abs(previous - values[from]) > 1 << 16)) {
      writeNumbers(GAPS, 0, count);
      return;
    }
    long least = previous;
    for (int i = from; i < to; i++) {
      least = Math.min(least, values[i]);
    }
    for (int i = 0; i < count; i++) {
      numbers[i] = values[from + i] - least;
    }
    writeNumbers(0, least - before, count);
  }

  private void writeNumbers(int form, long base, int count) {
    long[] numbers = block;
    long all = 0;
    int total = count / 2;
    for (int i = 0; i < count; i++) {
      int length = Bits.length(numbers[i]);
      lengths[i] = length;
      total += length;
      all |= numbers[i];
    }
    int width = Bits.length(all);
    int usual = Math.max(1, total / count);
    if (width <= usual + 2) {
      writeHeader(form, width, base);
      Arrays.fill(lengths, 0, count, width);
      bits.write(numbers, lengths, count);
    } else {
      writeHeader(form | CODED, usual, base);
      writeCoded(count, usual);
    }
  }

  /**
   * All the lengths come first, so that a reader finds each number without waiting for the last.
   */
  private void writeCoded(int count, int usual) {
    long[] numbers = block;
    for (int i = 0; i < count; i++) {
      int extra = Math.max(0, lengths[i] - usual);
      int rest = usual + extra - (-extra >>> 31);
      extras[i] = extra;
      lengths[i] = rest;
      numbers[i] &= ~(-1L << rest);
    }
    bits.writeUnary(extras, count);
    bits.write(numbers, lengths, count);
  }

  private void writeHeader(int form, int width, long base) {
    long folded = CodedOutputStream.encodeZigZag64(base);
    bits.write(form, 2);
    bits.write(width, WIDTH_BITS);
    bits.write(Bits.length(folded), WIDTH_BITS);
    bits.write(folded, Bits.length(folded));
  }

  private void readBlock(long[] values, int from, int to) {
    int form = (int) bits.read(2);
    int width = readWidth();
    long base =
        (from == 0 ? 0 : values[from - 1])
            + CodedInputStream.decodeZigZag64(bits.read(readWidth()));
    if (width == 0) {
      Arrays.fill(values, from, to, base);
      return;
    }
    if ((form & CODED) == 0) {
      bits.read(values, from, to, width);
    } else {
      bits.readUnary(extras, to - from, Long.SIZE - width);
      bits.readCoded(values, from, to, width, extras);
    }
    // All ones if each number is the base of the next.
    long accumulates = -(form & GAPS);
    for (int i = from; i < to; i++) {
      long number = values[i];
      values[i] = base + number;
      base += number & accumulates;
    }
  }

  private int readWidth() {
    int width = (int) bits.read(WIDTH_BITS);
    if (width > Long.SIZE) {
      throw QueryException.damagedBatch();
    }
    return width;
  }

  private static int mostBits(int count) {
    return count * MOST_BITS_PER_NUMBER + Math.ceilDiv(count, BLOCK) * MOST_BITS_PER_BLOCK;
  }
}
