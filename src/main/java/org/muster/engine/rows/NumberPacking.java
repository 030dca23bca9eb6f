package org.muster.engine.rows;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.Arrays;

/**
 * Packs numbers in blocks, each in whichever form is smallest for it. Sorted addresses come out as
 * gaps of a fixed number of bits, counts as a few bits, and sums with a heavy tail as varints.
 */
final class NumberPacking {
  private static final int BLOCK = 64;

  // A block's first byte. Up to 64, it is the width of each number's excess over the least.
  private static final int GAPS = 65;
  private static final int VARINTS = 130;

  private NumberPacking() {}

  static void write(long[] values, int count, CodedOutputStream out) throws IOException {
    long[] differences = new long[BLOCK];
    for (int from = 0; from < count; from += BLOCK) {
      writeBlock(values, from, Math.min(BLOCK, count - from), differences, out);
    }
  }

  private static void writeBlock(
      long[] values, int from, int count, long[] differences, CodedOutputStream out)
      throws IOException {
    long before = from == 0 ? 0 : values[from - 1];
    long least = values[from];
    long greatest = least;
    long gapBits = 0;
    for (int i = from + 1; i < from + count; i++) {
      least = Math.min(least, values[i]);
      greatest = Math.max(greatest, values[i]);
      gapBits |= values[i] - values[i - 1];
    }
    int width = width(greatest - least);
    if (width > Byte.SIZE
        && varintBits(values, from, count) < count * Math.min(width, width(gapBits))) {
      out.writeRawByte((byte) VARINTS);
      for (int i = from; i < from + count; i++) {
        out.writeUInt64NoTag(values[i]);
      }
    } else if (width(gapBits) < width) {
      out.writeRawByte((byte) (GAPS + width(gapBits)));
      out.writeSInt64NoTag(values[from] - before);
      for (int i = 1; i < count; i++) {
        differences[i - 1] = values[from + i] - values[from + i - 1];
      }
      writeBits(differences, count - 1, width(gapBits), out);
    } else {
      out.writeRawByte((byte) width);
      out.writeSInt64NoTag(least - before);
      if (width > 0) {
        for (int i = 0; i < count; i++) {
          differences[i] = values[from + i] - least;
        }
        writeBits(differences, count, width, out);
      }
    }
  }

  static void read(CodedInputStream in, long[] values, int total) throws IOException {
    for (int from = 0; from < total; from += BLOCK) {
      int to = Math.min(from + BLOCK, total);
      int form = Byte.toUnsignedInt(in.readRawByte());
      if (form > VARINTS) {
        throw QueryException.damagedBatch();
      }
      if (form == VARINTS) {
        for (int i = from; i < to; i++) {
          values[i] = in.readUInt64();
        }
        continue;
      }
      long base = (from == 0 ? 0 : values[from - 1]) + in.readSInt64();
      if (form == 0) {
        Arrays.fill(values, from, to, base);
      } else if (form < GAPS) {
        readBits(in, form, values, from, to);
        for (int i = from; i < to; i++) {
          values[i] += base;
        }
      } else {
        values[from] = base;
        readBits(in, form - GAPS, values, from + 1, to);
        for (int i = from + 1; i < to; i++) {
          values[i] += values[i - 1];
        }
      }
    }
  }

  private static int width(long unsigned) {
    return Long.SIZE - Long.numberOfLeadingZeros(unsigned);
  }

  private static int varintBits(long[] values, int from, int count) {
    int bytes = 0;
    for (int i = from; i < from + count; i++) {
      bytes += CodedOutputStream.computeUInt64SizeNoTag(values[i]);
    }
    return bytes * Byte.SIZE;
  }

  private static void writeBits(long[] numbers, int count, int width, CodedOutputStream out)
      throws IOException {
    long word = 0;
    int used = 0;
    for (int i = 0; i < count; i++) {
      word |= numbers[i] << used;
      used += width;
      if (used >= Long.SIZE) {
        out.writeFixed64NoTag(word);
        used -= Long.SIZE;
        word = used == 0 ? 0 : numbers[i] >>> (width - used);
      }
    }
    if (used > 0) {
      out.writeFixed64NoTag(word);
    }
  }

  private static void readBits(CodedInputStream in, int width, long[] numbers, int from, int to)
      throws IOException {
    long mask = width == Long.SIZE ? -1 : (1L << width) - 1;
    long word = 0;
    int left = 0;
    for (int i = from; i < to; i++) {
      if (left >= width) {
        numbers[i] = word & mask;
        word >>>= width;
        left -= width;
      } else {
        long next = in.readFixed64();
        numbers[i] = (word | (next << left)) & mask;
        int taken = width - left;
        word = taken == Long.SIZE ? 0 : next >>> taken;
        left = Long.SIZE - taken;
      }
    }
  }
}
