package org.muster.engine.rows;

import java.util.Arrays;
import java.util.List;

/** Rows sorted into groups with equal keys, over which any number of measures can be folded. */
public final class Groups {
  private static final long MOST_CARRY = 1L << 62;

  private final Rows rows;
  private final int[] order;
  private final boolean[] continues;

  /** One row of each group. */
  private final int[] samples;

  private final int count;

  Groups(RowSource source, List<Field> fields, int[] keys) {
    rows = Rows.empty(fields);
    rows.vectors().forEach(vector -> vector.reserve((int) source.count()));
    source.read().forEachRemaining(rows::append);
    RowOrder sorted = RowOrder.by(rows, keys);
    order = sorted.rows();
    continues = sorted.ties();
    samples = new int[order.length];
    int group = -1;
    for (int place = 0; place < order.length; place++) {
      group += continues[place] ? 0 : 1;
      samples[group] = order[place];
    }
    count = group + 1;
  }

  Vector key(int field) {
    Vector key = new Vector(rows.vector(field).field());
    key.append(rows.vector(field), samples, 0, count);
    return key;
  }

  /** Counts the values that are not NULL, or every row if the field is negative. */
  Vector count(int field) {
    Vector counts = result(Field.BIGINT);
    boolean[] nulls = field < 0 ? null : rows.vector(field).nulls();
    int group = -1;
    for (int place = 0; place < order.length; place++) {
      group += continues[place] ? 0 : 1;
      counts.values()[group] += nulls != null && nulls[order[place]] ? 0 : 1;
    }
    return counts;
  }

  Vector extreme(int field, boolean least) {
    Vector input = rows.vector(field);
    Vector extremes = result(input.field());
    long[] results = extremes.values();
    Arrays.fill(results, least ? Long.MAX_VALUE : Long.MIN_VALUE);
    int group = -1;
    for (int place = 0; place < order.length; place++) {
      group += continues[place] ? 0 : 1;
      if (!input.isNull(order[place])) {
        long value = input.values()[order[place]];
        results[group] = least ? Math.min(results[group], value) : Math.max(results[group], value);
      }
    }
    return nullWhereEmpty(extremes, field);
  }

  Vector sum(int field, Field type) {
    Vector input = rows.vector(field);
    Vector sums = result(type);
    long[] values = input.values();
    long[] results = sums.values();
    int group = -1;
    // A NULL holds zero, so it can be added like the rest.
    for (int place = 0; place < order.length; place++) {
      group += continues[place] ? 0 : 1;
      long value = values[order[place]];
      long carry = input.carry(order[place]);
      long before = results[group];
      long after = before + value;
      results[group] = after;
      boolean wrapped = ((before ^ after) & (value ^ after)) < 0;
      if (wrapped || carry != 0) {
        long total = sums.carry(group) + carry + (wrapped ? Long.signum(value) : 0);
        if (carry >= MOST_CARRY || carry <= -MOST_CARRY || Math.abs(total) >= MOST_CARRY) {
          throw new QueryException("a sum is out of range");
        }
        sums.setCarry(group, total);
      }
    }
    for (int each = 0; type == Field.BIGINT && sums.carries() != null && each < count; each++) {
      if (sums.carry(each) != 0) {
        throw new QueryException("bigint out of range");
      }
    }
    return nullWhereEmpty(sums, field);
  }

  private Vector nullWhereEmpty(Vector results, int field) {
    if (rows.vector(field).nulls() != null) {
      long[] counts = count(field).values();
      for (int group = 0; group < count; group++) {
        if (counts[group] == 0) {
          results.setNull(group);
        }
      }
    }
    return results;
  }

  private Vector result(Field type) {
    Vector vector = new Vector(type);
    vector.grow(count);
    return vector;
  }
}
