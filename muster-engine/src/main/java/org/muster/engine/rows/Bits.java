package org.muster.engine.rows;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;

/**
 * A run of bits, low ones first, that is written or read from the start. Its room is used again.
 */
public final class Bits {
  private long[] words = {};
  private byte[] bytes = {};
  private LongBuffer bytesAsWords = LongBuffer.allocate(0);
  private int position;
  private int end;

  /** The caller may then write this many bits unchecked. */
  public void start(int mostBits) {
    int length = mostBits / Long.SIZE + 3;
    if (words.length < length) {
      words = new long[length];
      bytes = new byte[length * Long.BYTES];
      bytesAsWords = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
    }
    words[0] = 0;
    position = 0;
  }

  /** How many bits have been written. */
  public int length() {
    return position;
  }

  /**
   * The number of bits up to the highest one. It is read from a double's exponent, because the
   * JVM's quick compiler has no instruction for counting zeros.
   */
  public static int length(long unsigned) {
    // With the bit below the highest cleared, the conversion cannot round up to the next power.
    long exponent = Double.doubleToRawLongBits((double) (unsigned & ~(unsigned >>> 1))) >>> 52;
    // Zero has the exponent 0, and the sign makes it too large when the highest of all bits is set.
    return Math.min(Long.SIZE, Math.max(0, (int) exponent - 1022));
  }

  /** The value must fit in the width. */
  public void write(long value, int width) {
    int word = position >>> 6;
    words[word] |= value << position;
    words[word + 1] = (value >>> 1) >>> ~position;
    position += width;
  }

  /** The same for many, with the open word kept in a register and no branch to mispredict. */
  public void write(long[] values, int[] widths, int count) {
    long[] target = words;
    int at = position;
    long open = target[at >>> 6];
    for (int i = 0; i < count; i++) {
      long value = values[i];
      int next = at + widths[i];
      open |= value << at;
      target[at >>> 6] = open;
      long staysOpen = (next >>> 6) - (at >>> 6) - 1L;
      open = (open & staysOpen) | ((value >>> 1) >>> ~at);
      at = next;
    }
    target[at >>> 6] = open;
    position = at;
  }

  /** Each number, which must be below 64, as that many zeros and a one. */
  public void writeUnary(int[] numbers, int count) {
    long[] target = words;
    int word = position >>> 6;
    int at = position & 63;
    long open = target[word];
    for (int i = 0; i < count; i++) {
      at += numbers[i];
      if (at >= Long.SIZE) {
        target[word++] = open;
        open = 0;
        at -= Long.SIZE;
      }
      open |= 1L << at++;
    }
    target[word] = open;
    target[word + 1] = 0;
    position = word * Long.SIZE + at;
  }

  public void send(CodedOutputStream out) throws IOException {
    bytesAsWords.put(0, words, 0, Math.ceilDiv(position, Long.SIZE));
    out.writeRawBytes(bytes, 0, Math.ceilDiv(position, Byte.SIZE));
  }

  /** The caller may read up to {@code slack} bits between checks that it is within the end. */
  public void receive(CodedInputStream in, int length, int slack) throws IOException {
    start(length + slack);
    end = length;
    byte[] received = in.readRawBytes(Math.ceilDiv(end, Byte.SIZE));
    System.arraycopy(received, 0, bytes, 0, received.length);
    bytesAsWords.get(0, words, 0, Math.ceilDiv(end, Long.SIZE));
  }

  public long read(int width) {
    long value = width == 0 ? 0 : peek(words, position) & (-1L >>> -width);
    position += width;
    return value;
  }

  /** The width must not be zero. */
  public void read(long[] values, int from, int to, int width) {
    long[] source = words;
    long mask = -1L >>> -width;
    int at = position;
    for (int i = from; i < to; i++) {
      values[i] = peek(source, at) & mask;
      at += width;
    }
    position = at;
  }

  public void readUnary(int[] numbers, int count, int most) {
    long[] source = words;
    int at = position;
    int word = at >>> 6;
    long ones = source[word] & (-1L << at);
    int room = 0;
    for (int i = 0; i < count; i++) {
      while (ones == 0) {
        check(++word * Long.SIZE < end);
        ones = source[word];
      }
      int one = word * Long.SIZE + length(ones & -ones) - 1;
      ones &= ones - 1;
      numbers[i] = one - at;
      room |= most - (one - at);
      at = one + 1;
    }
    check(room >= 0);
    position = at;
  }

  /** Numbers of the usual width, or so many bits longer and then without their leading one. */
  public void readCoded(long[] values, int from, int to, int usual, int[] extras) {
    long[] source = words;
    int at = position;
    for (int i = from; i < to; i++) {
      int extra = extras[i - from];
      int leadingOne = -extra >>> 31;
      int rest = usual + extra - leadingOne;
      values[i] = (peek(source, at) & ~(-1L << rest)) | ((long) leadingOne << rest);
      at += rest;
    }
    position = at;
  }

  /** What lies beyond the end is left from an earlier use, and must not have been read. */
  public void checkWithinEnd() {
    check(position <= end);
  }

  public void checkAllRead() {
    check(position == end);
  }

  private static long peek(long[] words, int at) {
    return (words[at >>> 6] >>> at) | ((words[(at >>> 6) + 1] << 1) << ~at);
  }

  private static void check(boolean holds) {
    if (!holds) {
      throw QueryException.damagedBatch();
    }
  }
}
