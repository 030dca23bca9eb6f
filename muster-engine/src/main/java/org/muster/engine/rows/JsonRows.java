package org.muster.engine.rows;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.io.CountingOutputStream;
import com.google.common.primitives.Doubles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.muster.core.execution.Engine;
import org.muster.core.memory.HeapAccounts;
import org.muster.core.plan.ArrayText;
import org.muster.core.plan.Type;
import org.muster.core.query.Problem;
import org.muster.core.schema.IntervalText;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.IpNetwork;
import org.muster.core.schema.Timestamps;

/** Writes an answer's rows as a JSON array of arrays. An answer is never cut short. */
public final class JsonRows implements RowSink {
  public static final long MOST_BYTES =
      HeapAccounts.OF_THIS_PROCESS.fitted(Engine.MAX_ANSWER_BYTES);

  private static final int MAX_ROWS = Engine.MAX_ANSWER_ROWS;
  private static final int LONGEST_UNMEASURED_TEXT = 1 << 16;
  private static final JsonFactory JSON = new JsonFactory();

  private final List<Type> types;
  private final long bytesBefore;
  private final ByteString.Output bytes = ByteString.newOutput();
  private final JsonGenerator json;
  private long rowCount;

  public JsonRows(List<Type> types) {
    this(types, 0);
  }

  /** For one of several tables in a reply, where the earlier ones have used so many bytes. */
  public JsonRows(List<Type> types, long bytesBefore) {
    this.bytesBefore = bytesBefore;
    this.types = types;
    try {
      json = JSON.createGenerator(bytes);
      json.writeStartArray();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void accept(Rows run) {
    accept(run, 0, run.size());
  }

  /** Whether a further row should begin another table. */
  boolean isFull() {
    return rowCount == MAX_ROWS || bytes.size() > MOST_BYTES / 2;
  }

  void accept(Rows run, int from, int until) {
    rowCount += until - from;
    if (rowCount > MAX_ROWS) {
      throw new QueryException(
          Problem.TOO_MANY_ROWS_IN_ANSWER,
          "the answer has more than 100,000 rows; add a LIMIT or a filter");
    }
    try {
      for (int row = from; row < until; row++) {
        json.writeStartArray();
        int position = 0;
        for (Type type : types) {
          write(type, run, position, row);
          checkRoom(0);
          position += Field.of(type).size();
        }
        json.writeEndArray();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Sites were charged for so many rows, so a longer answer is withheld. Zero is no limit. */
  public void requireAtMost(int announcedRows) {
    if (announcedRows > 0 && rowCount > announcedRows) {
      throw QueryException.longerThanAnnounced((int) rowCount);
    }
  }

  /** A run holds a repeated text once, so a small run can be written out as gigabytes. */
  private void checkRoom(long moreBytes) {
    if (bytesBefore + bytes.size() + json.getOutputBuffered() + moreBytes > MOST_BYTES) {
      throw MOST_BYTES < Engine.MAX_ANSWER_BYTES
          ? new QueryException(Problem.ANSWER_TOO_LARGE_FOR_PEER, Engine.TOO_LARGE_FOR_PEER)
          : new QueryException(
              Problem.ANSWER_TOO_LARGE,
              "the answer is larger than %d MB".formatted(MOST_BYTES >> 20));
    }
  }

  /** A character can take six bytes, so a long text is measured as it will be written. */
  private void writeText(String text) throws IOException {
    if (text.length() > LONGEST_UNMEASURED_TEXT) {
      CountingOutputStream counted = new CountingOutputStream(OutputStream.nullOutputStream());
      try (JsonGenerator trial = JSON.createGenerator(counted)) {
        trial.writeString(text);
      }
      checkRoom(counted.getCount());
    }
    json.writeString(text);
  }

  public ByteString finish() {
    try {
      json.writeEndArray();
      json.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteString();
  }

  private void write(Type type, Rows run, int position, int row) throws IOException {
    Vector vector = run.vector(position);
    if (vector.isNull(row)) {
      json.writeNull();
      return;
    }
    long value = vector.values()[row];
    switch (type.getKind()) {
      case BOOLEAN -> json.writeBoolean(value != 0);
      case INTEGER, BIGINT -> json.writeNumber(value);
      case HUGEINT -> json.writeNumber(vector.wholeNumber(row));
      case DECIMAL -> json.writeNumber(new BigDecimal(vector.text(row)).toPlainString());
      // Which of 0 and -0 stands for both depends on the rows' order, so both are written as 0.
      case DOUBLE -> json.writeNumber(Double.longBitsToDouble(value) + 0.0);
      case TEXT -> {
        if (type.hasElement()) {
          writeArray(type.getElement(), vector.text(row));
        } else if (type.getDigits()) {
          json.writeNumber(Numerics.parse(vector.text(row)).toPlainString());
        } else {
          writeText(vector.text(row));
        }
      }
      case TIMESTAMP -> json.writeString(timestamp(value));
      case DATE -> json.writeString(LocalDate.ofEpochDay(value).toString());
      case INTERVAL -> json.writeString(justified(value));
      case INET -> json.writeString(address(run, position, row).toString());
      case CIDR -> {
        int bits = (int) run.vector(position + 3).values()[row];
        json.writeString(new IpNetwork(address(run, position, row), bits).toString());
      }
      case UNRECOGNIZED -> throw QueryException.invalidPlan("unknown type");
    }
  }

  private void writeArray(Type.Kind kind, String array) throws IOException {
    json.writeStartArray();
    for (Optional<String> element : ArrayText.elements(array)) {
      if (element.isEmpty()) {
        json.writeNull();
        continue;
      }
      String text = element.get();
      switch (kind) {
        case BOOLEAN -> json.writeBoolean(Boolean.parseBoolean(text));
        case INTEGER, BIGINT, DECIMAL -> json.writeNumber(Numerics.parse(text).toPlainString());
        case TIMESTAMP -> json.writeString(timestamp(Numerics.parse(text).longValue()));
        case DOUBLE -> json.writeNumber(finite(text));
        case INTERVAL -> json.writeString(justified(Numerics.parse(text).longValue()));
        default -> writeText(text);
      }
      checkRoom(0);
    }
    json.writeEndArray();
  }

  private static double finite(String text) {
    Double number = Doubles.tryParse(text);
    if (number == null || !Double.isFinite(number)) {
      throw QueryException.invalidPlan("an element that is not a finite number");
    }
    return number;
  }

  private static String justified(long micros) {
    return interval(micros, micros / IntervalText.DAY);
  }

  private static IpAddress address(Rows run, int position, int row) {
    return new IpAddress(
        (int) run.vector(position).values()[row],
        run.vector(position + 1).values()[row],
        run.vector(position + 2).values()[row]);
  }

  /** Logs are to the millisecond, but arithmetic can give a finer time. */
  private static String timestamp(long micros) {
    return micros % 1000 == 0
        ? Timestamps.format(micros / 1000)
        : Instant.EPOCH.plus(micros, ChronoUnit.MICROS).toString();
  }

  /**
   * As PostgreSQL shows an interval of this length and so many days, such as "1 day 02:03:04.5".
   */
  public static String interval(long micros, long days) {
    Duration rest = Duration.of(micros, ChronoUnit.MICROS).minusDays(days);
    String time =
        String.format(
                Locale.ROOT,
                "%s%02d:%02d:%02d.%09d",
                rest.isNegative() ? "-" : days < 0 ? "+" : "",
                rest.abs().toHours(),
                rest.abs().toMinutesPart(),
                rest.abs().toSecondsPart(),
                rest.abs().toNanosPart())
            .replaceFirst("\\.?0*$", "");
    if (days == 0) {
      return time;
    }
    return days + (days == 1 ? " day" : " days") + (rest.isZero() ? "" : " " + time);
  }
}
