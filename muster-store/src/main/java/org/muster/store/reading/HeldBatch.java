package org.muster.store.reading;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.muster.core.plan.Table;
import org.muster.core.schema.Schema;
import org.muster.store.batches.PackedRows;
import org.muster.store.segments.Period;

/**
 * The rows of a batch as they are stored, or a part of a large one's. Its fields are the stored
 * columns in the order of the schema, without {@code batch}, and a time is in microseconds. It does
 * not change once it has been committed.
 */
public final class HeldBatch {
  static final int MOST_VALUES = 1 << 19;

  private static final int MOST_BYTES_OF_A_NUMBER = 10;

  private final Table table;
  private final long sequence;
  private final long committedMillis;

  /** By their places among the values. */
  private final BitSet nulls = new BitSet();

  private final List<String> texts = new ArrayList<>();
  private final Map<String, Integer> textNumbers = new HashMap<>();

  /** Row after row. */
  private long[] values = {};

  private int count;
  private int rows;
  private long weightOfTexts;
  private long oldestMicros = Long.MAX_VALUE;
  private long newestMicros = Long.MIN_VALUE;
  private boolean whole;

  public HeldBatch(Table table, long sequence, long committedMillis) {
    this.table = table;
    this.sequence = sequence;
    this.committedMillis = committedMillis;
    whole = Schema.definition(table).isLog();
  }

  /** Returns an empty one, for those of the batch's rows that follow. */
  public HeldBatch nextPart() {
    HeldBatch next = new HeldBatch(table, sequence, committedMillis);
    next.whole = false;
    return next;
  }

  public int rows() {
    return rows;
  }

  /** Writes every row to an array for each field. A text is its place among the {@link #texts}. */
  public void copy(long[][] fields, int first) {
    long[] all = values;
    for (int row = 0, next = 0, size = rows; row < size; row++) {
      for (long[] field : fields) {
        field[first + row] = all[next++];
      }
    }
  }

  /** Gives each row in which a field is NULL. */
  public void forEachNull(int field, IntConsumer row) {
    for (int each = 0, place = field, step = fields(); each < rows; each++, place += step) {
      if (nulls.get(place)) {
        row.accept(each);
      }
    }
  }

  public List<String> texts() {
    return Collections.unmodifiableList(texts);
  }

  public Table table() {
    return table;
  }

  public long sequence() {
    return sequence;
  }

  long committedMillis() {
    return committedMillis;
  }

  /** The shortest that holds the records' times. */
  Period period() {
    return new Period(oldestMicros, newestMicros + 1);
  }

  int fields() {
    return rows == 0 ? 0 : count / rows;
  }

  long value(int place) {
    return values[place];
  }

  boolean isNull(int place) {
    return nulls.get(place);
  }

  /** In values, with the texts counted as the room that they take. */
  public long weight() {
    return count + weightOfTexts;
  }

  public boolean isFull() {
    return weight() >= MOST_VALUES;
  }

  /** Whether this has all of a batch of log records, just as the database would give them back. */
  public boolean isWhole() {
    return whole;
  }

  public void addNumber(long value) {
    if (count == values.length) {
      values = Arrays.copyOf(values, Math.max(1024, 2 * count));
    }
    values[count++] = value;
  }

  public void addRecordTime(long micros) {
    oldestMicros = Math.min(oldestMicros, micros);
    newestMicros = Math.max(newestMicros, micros);
    addNumber(micros);
  }

  public void addNull() {
    nulls.set(count);
    addNumber(0);
  }

  public void addText(String text) {
    Integer number = textNumbers.get(text);
    addNumber(number == null ? addNewText(text) : number);
  }

  private int addNewText(String text) {
    for (int i = 0; whole && i < text.length(); i++) {
      // Other text might come back from the database in another form.
      whole = text.charAt(i) != 0 && !Character.isSurrogate(text.charAt(i));
    }
    weightOfTexts += 11 + text.length() / Long.BYTES;
    textNumbers.put(text, texts.size());
    texts.add(text);
    return texts.size() - 1;
  }

  public void endRow() {
    rows++;
  }

  /** Gives back the room that only adding rows needs. */
  public void end() {
    values = Arrays.copyOf(values, count);
    textNumbers.clear();
  }

  public PackedRows pack() {
    byte[] bytes = new byte[MOST_BYTES_OF_A_NUMBER * count];
    CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    try {
      for (int place = 0, step = fields(); place < count; place++) {
        out.writeSInt64NoTag(values[place] - (place < step ? 0 : values[place - step]));
      }
    } catch (IOException cannotBeFull) {
      throw new UncheckedIOException(cannotBeFull);
    }
    return PackedRows.newBuilder()
        .setTable(table.getNumber())
        .setRows(rows)
        .setFields(fields())
        .setDifferences(ByteString.copyFrom(bytes, 0, out.getTotalBytesWritten()))
        .setNulls(ByteString.copyFrom(nulls.toByteArray()))
        .addAllTexts(texts)
        .setOldestMicros(oldestMicros)
        .setNewestMicros(newestMicros)
        .build();
  }

  public static HeldBatch unpack(PackedRows packed, long sequence, long committedMillis)
      throws IOException {
    HeldBatch batch = new HeldBatch(Table.forNumber(packed.getTable()), sequence, committedMillis);
    CodedInputStream in = packed.getDifferences().newCodedInput();
    int step = packed.getFields();
    for (int place = 0; place < step * packed.getRows(); place++) {
      batch.addNumber(in.readSInt64() + (place < step ? 0 : batch.values[place - step]));
    }
    batch.rows = packed.getRows();
    batch.nulls.or(BitSet.valueOf(packed.getNulls().toByteArray()));
    packed.getTextsList().forEach(batch::addNewText);
    batch.oldestMicros = packed.getOldestMicros();
    batch.newestMicros = packed.getNewestMicros();
    batch.end();
    return batch;
  }
}
