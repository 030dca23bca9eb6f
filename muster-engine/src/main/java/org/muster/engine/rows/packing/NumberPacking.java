package org.muster.engine.rows.packing;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;
import org.muster.engine.kernels.NumberDecoder;
import org.muster.engine.kernels.NumberEncoder;
import org.muster.engine.kernels.ValueCopies;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.Vector;

/**
 * Writes and reads the numbers of one field of a page: how many bits they take, and then those
 * bits. Numbers that are all equal take none, and their value follows. Its room is used again.
 */
public final class NumberPacking {
  private final NumberEncoder encoder = new NumberEncoder();
  private final NumberDecoder decoder = new NumberDecoder();
  private final Vector marks = new Vector(Field.BIGINT);
  private long[] words = {};
  private byte[] bytes = {};
  private LongBuffer bytesAsWords = LongBuffer.allocate(0);

  void write(long[] values, int count, CodedOutputStream out) throws IOException {
    if (count < 2 || Arrays.mismatch(values, 0, count - 1, values, 1, count) < 0) {
      writeRepeated(count == 0 ? 0 : values[0], out);
      return;
    }
    makeRoom(count);
    int bits = encoder.encode(values, count, words);
    bytesAsWords.put(0, words, 0, Math.ceilDiv(bits, Long.SIZE));
    out.writeUInt32NoTag(bits);
    out.writeRawBytes(bytes, 0, Math.ceilDiv(bits, Byte.SIZE));
  }

  /** One for each NULL, and zero for the others. The next call overwrites the result. */
  long[] marksOf(boolean[] nulls, int count) {
    marks.clear();
    marks.grow(count);
    ValueCopies.toNumbers(nulls, count, marks.values());
    return marks.values();
  }

  /** Stands for any number of this value. */
  static void writeRepeated(long value, CodedOutputStream out) throws IOException {
    out.writeUInt32NoTag(0);
    out.writeSInt64NoTag(value);
  }

  /** The next call overwrites the result. */
  long[] read(PackedInput in, int count) throws IOException {
    marks.clear();
    read(in, marks, count);
    return marks.values();
  }

  /** The vector must be empty. */
  void read(PackedInput input, Vector target, int count) throws IOException {
    CodedInputStream in = input.stream();
    int bits = in.readUInt32();
    if (bits == 0) {
      target.repeat(in.readSInt64(), count);
      return;
    }
    if (bits < 0 || bits > NumberEncoder.mostBits(count)) {
      throw QueryException.damagedBatch();
    }
    makeRoom(count);
    input.read(bytes, Math.ceilDiv(bits, Byte.SIZE));
    bytesAsWords.get(0, words, 0, Math.ceilDiv(bits, Long.SIZE));
    target.grow(count);
    if (!decoder.decode(words, bits, target.values(), count)) {
      throw QueryException.damagedBatch();
    }
  }

  static void skip(CodedInputStream in) throws IOException {
    int bits = in.readUInt32();
    if (bits == 0) {
      var _ = in.readSInt64();
    } else {
      in.skipRawBytes(Math.ceilDiv(bits, Byte.SIZE));
    }
  }

  private void makeRoom(int count) {
    int length = NumberEncoder.wordsFor(NumberEncoder.mostBits(count));
    if (words.length < length) {
      words = new long[length];
      bytes = new byte[length * Long.BYTES];
      bytesAsWords = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
    }
  }
}
