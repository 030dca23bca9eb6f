package org.muster.store;

import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.muster.core.plan.Table;
import org.muster.core.schema.Schema;

/**
 * A batch of log records as it was stored, so that a reader need not ask the database for it. Its
 * fields are the stored columns in the order of the schema, without {@code batch}, and a time is in
 * microseconds. It does not change once it has been committed.
 */
public final class HeldBatch {
  static final int MOST_VALUES = 1 << 19;

  /** Other text might come back from the database in another form. */
  private static final CharMatcher PLAIN = CharMatcher.inRange(' ', '~');

  private final Table table;
  private final long sequence;
  private final BitSet nulls = new BitSet();
  private final List<String> texts = new ArrayList<>();
  private final Map<String, Integer> textNumbers = new HashMap<>();
  private long[] values = {};
  private int count;
  private int rows;

  /** In values, with the texts counted as the room that they take. */
  private int weight;

  private boolean whole;

  HeldBatch(Table table, long sequence) {
    this.table = table;
    this.sequence = sequence;
    whole = Schema.definition(table).isLog();
  }

  public int rows() {
    return rows;
  }

  public boolean isNull(int row, int field) {
    return nulls.get(placeOf(row, field));
  }

  public long number(int row, int field) {
    return values[placeOf(row, field)];
  }

  public String text(int row, int field) {
    return texts.get((int) number(row, field));
  }

  Table table() {
    return table;
  }

  long sequence() {
    return sequence;
  }

  int weight() {
    return whole ? weight : 0;
  }

  /** False if the batch was too large or too odd to hold. */
  boolean isWhole() {
    return whole;
  }

  void addNumber(long value) {
    if (whole && ++weight > MOST_VALUES) {
      giveUp();
    } else if (whole) {
      if (count == values.length) {
        values = Arrays.copyOf(values, Math.max(256, 2 * count));
      }
      values[count++] = value;
    }
  }

  void addNull() {
    if (whole) {
      nulls.set(count);
      addNumber(0);
    }
  }

  void addText(String text) {
    Integer known = textNumbers.get(text);
    if (known != null) {
      addNumber(known);
    } else if (whole && !PLAIN.matchesAllOf(text)) {
      giveUp();
    } else if (whole) {
      weight += 11 + text.length() / Long.BYTES;
      textNumbers.put(text, texts.size());
      texts.add(text);
      addNumber(texts.size() - 1);
    }
  }

  void endRow() {
    rows++;
  }

  private int placeOf(int row, int field) {
    return row * (count / rows) + field;
  }

  private void giveUp() {
    whole = false;
    values = new long[0];
    texts.clear();
    textNumbers.clear();
  }
}
