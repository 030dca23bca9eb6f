package org.muster.protocol.answers;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Strings;
import com.google.common.primitives.ImmutableLongArray;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;

/**
 * One field's values, laid out so that they deflate well. A number is kept as its difference from
 * the one before, with each of its eight bytes in a stream of its own. Stored answers depend on
 * this layout.
 */
final class ValueColumn {
  /** The streams of the numbers, and one of bytes. */
  static final int STREAMS = Long.BYTES + 1;

  private ValueColumn() {}

  static final class Writer {
    private final ImmutableLongArray.Builder differences = ImmutableLongArray.builder();
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    private long lastNumber;
    private String lastText = "";

    void number(long number) {
      differences.add(CodedOutputStream.encodeZigZag64(number - lastNumber));
      lastNumber = number;
    }

    void bytes(byte[] value) {
      number(value.length);
      bytes.writeBytes(value);
    }

    /** Sorted names share their beginnings, which are left out. */
    void text(String text) {
      int shared = Strings.commonPrefix(text, lastText).length();
      number(shared);
      bytes(text.substring(shared).getBytes(ISO_8859_1));
      lastText = text;
    }

    List<ByteString> streams() {
      long[] numbers = differences.build().toArray();
      List<ByteString> streams = new ArrayList<>();
      byte[] stream = new byte[numbers.length];
      for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
        for (int row = 0; row < numbers.length; row++) {
          stream[row] = (byte) (numbers[row] >>> shift);
        }
        streams.add(ByteString.copyFrom(stream));
      }
      streams.add(ByteString.copyFrom(bytes.toByteArray()));
      return streams;
    }
  }

  /** Its methods throw {@link IndexOutOfBoundsException} if the streams do not fit together. */
  static final class Reader {
    private final List<ByteString> streams;
    private int row;
    private int offset;
    private long lastNumber;
    private String lastText = "";

    Reader(List<ByteString> streams) {
      this.streams = streams;
    }

    long number() {
      long difference = 0;
      for (int place = 0; place < Long.BYTES; place++) {
        difference |= Byte.toUnsignedLong(streams.get(place).byteAt(row)) << (Byte.SIZE * place);
      }
      row++;
      lastNumber += CodedInputStream.decodeZigZag64(difference);
      return lastNumber;
    }

    ByteString bytes() {
      int start = offset;
      offset += (int) number();
      return streams.getLast().substring(start, offset);
    }

    String text() {
      lastText = lastText.substring(0, (int) number()) + bytes().toString(ISO_8859_1);
      return lastText;
    }
  }
}
