package org.muster.peer.postgres.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.temporal.ChronoUnit.DAYS;
import static java.time.temporal.ChronoUnit.MICROS;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.common.primitives.Shorts;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.muster.core.schema.IpAddress;
import org.muster.sql.syntax.ArraySyntax;

/** Turns PostgreSQL's text for a value into its binary form, and back. */
public final class BinaryValues {
  private static final Instant EPOCH = Instant.parse("2000-01-01T00:00:00Z");
  private static final LocalDate EPOCH_DAY = LocalDate.of(2000, 1, 1);

  /** A numeric value is a sequence of digits in this base. */
  private static final BigInteger BASE = BigInteger.valueOf(10_000);

  private static final int DECIMALS_PER_DIGIT = 4;
  private static final int MOST_DIGITS = 100;
  private static final short NEGATIVE = 0x4000;
  private static final byte IPV4 = 2;
  private static final byte IPV6 = 3;
  private static final Pattern INTERVAL =
      Pattern.compile("(?:([+-]?\\d+) days? ?)?(?:([+-])?(\\d+):(\\d+):([\\d.]+))?");

  private BinaryValues() {}

  static byte[] encode(ValueType type, String text) {
    return switch (type) {
      case BOOLEAN -> new byte[] {(byte) (text.equals("t") ? 1 : 0)};
      case SMALLINT -> Shorts.toByteArray(Short.parseShort(text));
      case INTEGER -> Ints.toByteArray(Integer.parseInt(text));
      case OID -> Ints.toByteArray((int) Long.parseLong(text));
      case BIGINT -> Longs.toByteArray(Long.parseLong(text));
      case REAL -> Ints.toByteArray(Float.floatToIntBits(Float.parseFloat(text)));
      case DOUBLE -> Longs.toByteArray(Double.doubleToLongBits(Double.parseDouble(text)));
      case NUMERIC -> encodeNumeric(new BigDecimal(text));
      case TEXT, VARCHAR, NAME -> text.getBytes(UTF_8);
      case DATE -> Ints.toByteArray((int) DAYS.between(EPOCH_DAY, LocalDate.parse(text)));
      case TIMESTAMP, INSTANT ->
          Longs.toByteArray(
              MICROS.between(EPOCH, OffsetDateTime.parse(text.replace(' ', 'T')).toInstant()));
      case INTERVAL -> encodeInterval(text);
      case INET, CIDR -> encodeAddress(text, type == ValueType.CIDR);
      default -> encodeArray(type.element().orElseThrow(), ArraySyntax.elementsOf(text));
    };
  }

  /** Throws an unchecked exception if the bytes are no value of the type. */
  public static String decode(ValueType type, byte[] bytes) throws SqlError {
    if (type.length() > 0 && type != ValueType.NAME && bytes.length != type.length()) {
      throw new IllegalArgumentException("not " + type.length() + " bytes");
    }
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    return switch (type) {
      case BOOLEAN -> Boolean.toString(buffer.get() != 0);
      case SMALLINT -> Short.toString(buffer.getShort());
      case INTEGER -> Integer.toString(buffer.getInt());
      case OID -> Integer.toUnsignedString(buffer.getInt());
      case BIGINT -> Long.toString(buffer.getLong());
      case REAL -> Double.toString(buffer.getFloat());
      case DOUBLE -> Double.toString(buffer.getDouble());
      case NUMERIC -> decodeNumeric(buffer).toPlainString();
      case TEXT, VARCHAR, NAME -> ClientText.decode(bytes);
      case DATE -> EPOCH_DAY.plusDays(buffer.getInt()).toString();
      case TIMESTAMP, INSTANT -> EPOCH.plus(buffer.getLong(), MICROS).toString();
      case INTERVAL -> decodeInterval(buffer);
      case INET, CIDR -> decodeAddress(buffer, type == ValueType.CIDR);
      default -> decodeArray(type.element().orElseThrow(), buffer);
    };
  }

  /** An empty array has no dimensions. Any other has one, which is counted from 1. */
  private static byte[] encodeArray(ValueType type, List<Optional<String>> elements) {
    ByteArrayDataOutput bytes = ByteStreams.newDataOutput();
    bytes.writeInt(elements.isEmpty() ? 0 : 1);
    bytes.writeInt(elements.stream().anyMatch(Optional::isEmpty) ? 1 : 0);
    bytes.writeInt(type.oid());
    if (!elements.isEmpty()) {
      bytes.writeInt(elements.size());
      bytes.writeInt(1);
    }
    for (Optional<String> element : elements) {
      Optional<byte[]> value = element.map(text -> encode(type, text));
      bytes.writeInt(value.map(encoded -> encoded.length).orElse(-1));
      value.ifPresent(bytes::write);
    }
    return bytes.toByteArray();
  }

  private static String decodeArray(ValueType type, ByteBuffer buffer) throws SqlError {
    int dimensions = buffer.getInt();
    // The flag that says whether there are NULLs is not needed.
    buffer.getInt();
    if (buffer.getInt() != type.oid() || dimensions < 0 || dimensions > 1) {
      throw new IllegalArgumentException("not an array of one dimension of " + type);
    }
    // The number of elements comes with the first one's index, which makes no difference.
    int count = dimensions == 0 ? 0 : (int) (buffer.getLong() >> Integer.SIZE);
    List<Optional<String>> elements = new ArrayList<>();
    while (elements.size() < count) {
      int length = buffer.getInt();
      byte[] value = new byte[Math.clamp(length, 0, buffer.remaining() + 1)];
      buffer.get(value);
      elements.add(length < 0 ? Optional.empty() : Optional.of(decode(type, value)));
    }
    return ArrayLiterals.write(elements);
  }

  private static byte[] encodeNumeric(BigDecimal number) {
    int scale = Math.max(0, number.scale());
    int fractionDigits = Math.ceilDiv(scale, DECIMALS_PER_DIGIT);
    BigInteger rest =
        number.abs().movePointRight(fractionDigits * DECIMALS_PER_DIGIT).toBigIntegerExact();
    Deque<Short> digits = new ArrayDeque<>();
    for (; rest.signum() > 0; rest = rest.divide(BASE)) {
      digits.addFirst(rest.mod(BASE).shortValue());
    }
    int weight = digits.isEmpty() ? 0 : digits.size() - fractionDigits - 1;
    while (!digits.isEmpty() && digits.getLast() == 0) {
      digits.removeLast();
    }
    ByteBuffer buffer = ByteBuffer.allocate(Short.BYTES * (4 + digits.size()));
    buffer.putShort((short) digits.size()).putShort((short) weight);
    buffer.putShort(number.signum() < 0 ? NEGATIVE : 0).putShort((short) scale);
    digits.forEach(buffer::putShort);
    return buffer.array();
  }

  private static BigDecimal decodeNumeric(ByteBuffer buffer) {
    int digits = buffer.getShort();
    int weight = buffer.getShort();
    short sign = buffer.getShort();
    int scale = buffer.getShort();
    if ((sign != 0 && sign != NEGATIVE)
        || Ints.max(digits, Math.abs(weight), Math.abs(scale)) > MOST_DIGITS) {
      throw new IllegalArgumentException("not a finite number of a usual size");
    }
    BigInteger unscaled = BigInteger.ZERO;
    for (int index = 0; index < digits; index++) {
      unscaled = unscaled.multiply(BASE).add(BigInteger.valueOf(buffer.getShort()));
    }
    BigDecimal number =
        new BigDecimal(unscaled, (digits - weight - 1) * DECIMALS_PER_DIGIT)
            .setScale(scale, RoundingMode.DOWN);
    return sign == NEGATIVE ? number.negate() : number;
  }

  private static byte[] encodeInterval(String text) {
    Matcher parts = INTERVAL.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException("Not an interval: " + text);
    }
    long micros = 0;
    if (parts.group(3) != null) {
      long minutes = Long.parseLong(parts.group(3)) * 60 + Long.parseLong(parts.group(4));
      micros = minutes * 60_000_000 + new BigDecimal(parts.group(5)).movePointRight(6).longValue();
    }
    return ByteBuffer.allocate(ValueType.INTERVAL.length())
        .putLong("-".equals(parts.group(2)) ? -micros : micros)
        .putInt(parts.group(1) == null ? 0 : Integer.parseInt(parts.group(1)))
        .array();
  }

  private static String decodeInterval(ByteBuffer buffer) {
    String seconds = BigDecimal.valueOf(buffer.getLong(), 6).toPlainString();
    int days = buffer.getInt();
    int months = buffer.getInt();
    return (months == 0 ? "" : months + " months ") + days + " days " + seconds + " seconds";
  }

  private static byte[] encodeAddress(String text, boolean network) {
    int slash = text.indexOf('/');
    byte[] address = IpAddress.parse(slash < 0 ? text : text.substring(0, slash)).toBytes();
    int bits = slash < 0 ? Byte.SIZE * address.length : Integer.parseInt(text.substring(slash + 1));
    return ByteBuffer.allocate(4 + address.length)
        .put(address.length == 4 ? IPV4 : IPV6)
        .put((byte) bits)
        .put((byte) (network ? 1 : 0))
        .put((byte) address.length)
        .put(address)
        .array();
  }

  private static String decodeAddress(ByteBuffer buffer, boolean network) {
    int bits = Byte.toUnsignedInt(buffer.get(1));
    byte[] address = new byte[buffer.get(3)];
    buffer.get(4, address);
    boolean whole = bits == Byte.SIZE * address.length;
    return IpAddress.of(address) + (whole && !network ? "" : "/" + bits);
  }
}
