package org.muster.core.plan;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;

/**
 * The bytes of an attached list. Answers name a list by the hash of these bytes, so the format must
 * never change.
 *
 * <p>The numbers of rows and of columns come first. Each column then has its name, kind and scale,
 * and a value for every row. A value begins with a varint, which is 0 for NULL. For a network, it
 * gives the family and the prefix length, and only the bytes of the prefix follow. For a text, it
 * is 1 if the text follows, and otherwise refers to an earlier text of the column.
 */
public final class ListEncoding {
  public static final int MOST_ROWS = 100_000;

  /** Of rows times columns. A value can take one byte here and thirty in an engine. */
  public static final int MOST_VALUES = 2_000_000;

  /** For all the lists of one question. */
  public static final int MOST_BYTES = 16 << 20;

  public static final int MOST_LISTS = 32;

  private static final int NULL = 0;
  private static final int PRESENT = 1;
  private static final int FIRST_EARLIER_TEXT = 2;
  private static final int IPV4 = 1;
  private static final int IPV6 = IPV4 + 33;

  /** One column of a list, with a value for each row. */
  public record ListColumn(String name, Type type, List<Literal> values) {}

  private ListEncoding() {}

  public static ByteString write(List<ListColumn> columns) {
    ByteString.Output bytes = ByteString.newOutput();
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    try {
      output.writeUInt32NoTag(columns.getFirst().values().size());
      output.writeUInt32NoTag(columns.size());
      for (ListColumn column : columns) {
        output.writeStringNoTag(column.name());
        output.writeUInt32NoTag(column.type().getKindValue());
        output.writeUInt32NoTag(column.type().getScale());
        Map<String, Integer> texts = new HashMap<>();
        for (Literal value : column.values()) {
          write(value, texts, output);
        }
      }
      output.flush();
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return bytes.toByteString();
  }

  public static ByteString digestOf(ByteString content) {
    Hasher hasher = Hashing.sha256().newHasher();
    content.asReadOnlyByteBufferList().forEach(hasher::putBytes);
    return ByteString.copyFrom(hasher.hash().asBytes());
  }

  /**
   * Gives each value with the position of its column, one column after another. The asker wrote
   * both the reference and the content, and a site's policy relies on the reference alone. So
   * nothing is given that the reference does not describe.
   *
   * @throws IllegalArgumentException if the content is malformed, or is not as described
   */
  public static void read(ListReference list, ByteString content, ObjIntConsumer<Literal> values) {
    CodedInputStream input = content.newCodedInput();
    try {
      checkArgument(input.readUInt32() == list.getRows(), "another number of rows");
      checkArgument(input.readUInt32() == list.getTypesCount(), "another number of columns");
      for (int column = 0; column < list.getTypesCount(); column++) {
        Type type = list.getTypes(column);
        input.skipRawBytes(input.readUInt32());
        checkArgument(input.readUInt32() == type.getKindValue(), "another type");
        checkArgument(input.readUInt32() == type.getScale(), "another scale");
        List<Literal> texts = new ArrayList<>();
        for (int row = 0; row < list.getRows(); row++) {
          values.accept(read(type, texts, input), column);
        }
      }
      checkArgument(input.isAtEnd(), "bytes after the last value");
    } catch (IOException malformed) {
      throw new IllegalArgumentException("malformed bytes", malformed);
    }
  }

  private static void write(Literal value, Map<String, Integer> texts, CodedOutputStream output)
      throws IOException {
    switch (value.getValueCase()) {
      case VALUE_NOT_SET -> output.writeUInt32NoTag(NULL);
      case BOOLEAN -> {
        output.writeUInt32NoTag(PRESENT);
        output.writeBoolNoTag(value.getBoolean());
      }
      case INTEGER -> {
        output.writeUInt32NoTag(PRESENT);
        output.writeSInt64NoTag(value.getInteger());
      }
      case FLOATING -> {
        output.writeUInt32NoTag(PRESENT);
        output.writeDoubleNoTag(value.getFloating());
      }
      case DIGITS -> {
        output.writeUInt32NoTag(PRESENT);
        output.writeStringNoTag(value.getDigits());
      }
      case TEXT -> {
        Integer earlier = texts.putIfAbsent(value.getText(), texts.size());
        output.writeUInt32NoTag(earlier == null ? PRESENT : FIRST_EARLIER_TEXT + earlier);
        if (earlier == null) {
          output.writeStringNoTag(value.getText());
        }
      }
      case NETWORK -> {
        byte[] address = value.getNetwork().getAddress().toByteArray();
        int bits = value.getNetwork().getBits();
        output.writeUInt32NoTag((address.length == 4 ? IPV4 : IPV6) + bits);
        output.writeRawBytes(address, 0, Math.ceilDiv(bits, Byte.SIZE));
      }
    }
  }

  private static Literal read(Type type, List<Literal> texts, CodedInputStream input)
      throws IOException {
    int first = input.readUInt32();
    if (first == NULL) {
      return Literal.getDefaultInstance();
    }
    Literal.Builder value = Literal.newBuilder();
    switch (type.getKind()) {
      case BOOLEAN -> value.setBoolean(input.readBool());
      case INTEGER, BIGINT, DATE, TIMESTAMP -> value.setInteger(input.readSInt64());
      case DOUBLE -> {
        value.setFloating(input.readDouble());
        checkArgument(Double.isFinite(value.getFloating()), "a number that is not finite");
      }
      case HUGEINT, DECIMAL -> value.setDigits(digits(input.readString(), type.getScale()));
      case INET, CIDR -> value.setNetwork(network(first, type.getKind(), input));
      case TEXT -> {
        if (first == PRESENT) {
          texts.add(value.setText(input.readStringRequireUtf8()).build());
          checkArgument(value.getText().indexOf('\0') < 0, "a zero byte in a text");
          return texts.getLast();
        }
        int earlier = first - FIRST_EARLIER_TEXT;
        checkArgument(earlier >= 0 && earlier < texts.size(), "no such earlier text");
        return texts.get(earlier);
      }
      case INTERVAL, UNRECOGNIZED -> throw new IllegalArgumentException("a type that no list has");
    }
    return value.build();
  }

  private static String digits(String text, int scale) {
    checkArgument(text.length() <= 40, "too long a number");
    BigDecimal number = new BigDecimal(text);
    checkArgument(number.scale() == scale && number.precision() <= 38, "an unsuitable number");
    return number.toPlainString();
  }

  private static Network network(int first, Type.Kind kind, CodedInputStream input)
      throws IOException {
    int width = first < IPV6 ? 32 : 128;
    int bits = first - (first < IPV6 ? IPV4 : IPV6);
    checkArgument(kind == Type.Kind.INET ? bits == width : bits >= 0 && bits <= width, "a prefix");
    byte[] prefix = input.readRawBytes(Math.ceilDiv(bits, Byte.SIZE));
    return Network.newBuilder()
        .setAddress(ByteString.copyFrom(Arrays.copyOf(prefix, width / Byte.SIZE)))
        .setBits(bits)
        .build();
  }
}
