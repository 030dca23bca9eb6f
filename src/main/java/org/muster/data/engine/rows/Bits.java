package org.muster.data.engine.rows;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.stream.IntStream;

/**
 * A run of bits, low ones first, that is written or read from the start. Its room is used again.
 */
final class Bits {
  // The JDK's counts of zeros are slow until the optimising compiler has replaced them.
  private static final int[] TRAILING_ZEROS =
      IntStream.range(0, 256).map(low -> Integer.numberOfTrailingZeros(low | 256)).toArray();

  private long[] words = {};
  private ByteBuffer bytes = ByteBuffer.allocate(0);
  private int position;
  private int end;

  /** The caller may then write or read this many bits unchecked. */
  void start(int mostBits) {
    int length = mostBits / Long.SIZE + 2;
    if (words.length < length) {
      words = new long[length];
      bytes = ByteBuffer.allocate(length * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    }
    words[0] = 0;
    position = 0;
  }

  /** The value must fit in the width. */
  void write(long value, int width) {
    int word = position >>> 6;
    words[word] |= value << position;
    words[word + 1] = (value >>> 1) >>> ~position;
    position += width;
  }

  /** Each number as its length beyond the usual one, in unary, and then without its leading one. */
  void writeCoded(long[] numbers, int[] lengths, int count, int usual) {
    for (int i = 0; i < count; i++) {
      int beyond = lengths[i] - usual;
      int extra = beyond & ~(beyond >> 31);
      int rest = usual + extra - (-extra >>> 31);
      long payload = numbers[i] & ((1L << rest) - 1);
      if (extra + rest < Long.SIZE) {
        long code = (payload << 1 | 1) << extra;
        int at = position;
        words[at >>> 6] |= code << at;
        words[(at >>> 6) + 1] = (code >>> 1) >>> ~at;
        position = at + extra + 1 + rest;
      } else {
        write(1L << extra, extra + 1);
        write(payload, rest);
      }
    }
  }

  void readCoded(long[] numbers, int from, int to, int usual) {
    long[] source = words;
    int at = position;
    for (int i = from; i < to; i++) {
      long next = (source[at >>> 6] >>> at) | ((source[(at >>> 6) + 1] << 1) << ~at);
      int extra = TRAILING_ZEROS[(int) next & 0xff];
      if (extra == Byte.SIZE) {
        extra = Long.numberOfTrailingZeros(next);
      }
      long leadingOne = -extra >>> 31;
      int rest = usual + extra - (int) leadingOne;
      if (extra == Long.SIZE || rest >= Long.SIZE) {
        throw QueryException.damagedBatch();
      }
      at += extra + 1;
      next = extra + rest < Long.SIZE ? next >>> (extra + 1) : peek(at);
      numbers[i] = (next & ((1L << rest) - 1)) | (leadingOne << rest);
      at += rest;
    }
    position = at;
  }

  /** Gives the length of each of the first numbers, and returns the sum of the lengths. */
  static int measure(long[] numbers, int count, int[] lengths) {
    int total = 0;
    for (int i = 0; i < count; i++) {
      long number = numbers[i];
      // A double holds 53 bits exactly, and its exponent is the place of the highest.
      lengths[i] =
          number >>> 52 == 0
              ? (int) (Double.doubleToRawLongBits((double) (2 * number + 1)) >>> 52) - 1023
              : length(number);
      total += lengths[i];
    }
    return total;
  }

  static int length(long unsigned) {
    return Long.SIZE - Long.numberOfLeadingZeros(unsigned);
  }

  private long peek(int at) {
    return (words[at >>> 6] >>> at) | ((words[(at >>> 6) + 1] << 1) << ~at);
  }

  long read(int width) {
    long value = width == Long.SIZE ? peek(position) : peek(position) & ((1L << width) - 1);
    position += width;
    return value;
  }

  void send(CodedOutputStream out) throws IOException {
    bytes.asLongBuffer().put(words, 0, Math.ceilDiv(position, Long.SIZE));
    out.writeUInt32NoTag(position);
    out.writeRawBytes(bytes.array(), 0, Math.ceilDiv(position, Byte.SIZE));
  }

  void receive(CodedInputStream in, int mostBits) throws IOException {
    start(mostBits);
    end = in.readUInt32();
    if (end < 0 || end > mostBits) {
      throw QueryException.damagedBatch();
    }
    bytes.put(0, in.readRawBytes(Math.ceilDiv(end, Byte.SIZE)));
    bytes.asLongBuffer().get(words, 0, Math.ceilDiv(end, Long.SIZE));
  }

  /** What lies beyond the end is left from an earlier use, and must not have been read. */
  void checkAllRead() {
    if (position != end) {
      throw QueryException.damagedBatch();
    }
  }
}
