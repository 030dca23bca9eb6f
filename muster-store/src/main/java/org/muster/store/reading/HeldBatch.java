package org.muster.store.reading;

import com.google.common.base.CharMatcher;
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

  /** By the field, its rows that are NULL. */
  private final Map<Integer, BitSet> nulls = new HashMap<>();

  private final List<String> texts = new ArrayList<>();
  private final Map<String, Integer> textNumbers = new HashMap<>();
  private long[] values = {};
  private int count;
  private int rows;
  private int startOfRow;

  /** In values, with the texts counted as the room that they take. */
  private int weight;

  private boolean whole;

  public HeldBatch(Table table, long sequence) {
    this.table = table;
    this.sequence = sequence;
    whole = Schema.definition(table).isLog();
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
    nulls.getOrDefault(field, new BitSet()).stream().forEach(row);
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

  int weight() {
    return whole ? weight : 0;
  }

  /** False if the batch was too large or too odd to hold. */
  boolean isWhole() {
    return whole;
  }

  public void addNumber(long value) {
    if (whole && ++weight > MOST_VALUES) {
      giveUp();
    } else if (whole) {
      if (count == values.length) {
        values = Arrays.copyOf(values, Math.max(256, 2 * count));
      }
      values[count++] = value;
    }
  }

  public void addNull() {
    if (whole) {
      nulls.computeIfAbsent(count - startOfRow, _ -> new BitSet()).set(rows);
      addNumber(0);
    }
  }

  public void addText(String text) {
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

  public void endRow() {
    rows++;
    startOfRow = count;
  }

  private void giveUp() {
    whole = false;
    values = new long[0];
    texts.clear();
    textNumbers.clear();
  }
}
