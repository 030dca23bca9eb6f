package org.muster.engine.memory;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Sort;
import org.muster.core.plan.SortKey;
import org.muster.core.plan.Type;
import org.muster.engine.kernels.Rankings;
import org.muster.engine.kernels.ValueCopies;
import org.muster.engine.memory.expressions.Interpreter;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.memory.expressions.Scalar;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.HeldRows;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.ordering.SqlOrder;

/**
 * Finds the first rows of a sort in one pass. It holds the rows that may be among them, and now and
 * then sorts those and drops the surplus. The last that it kept is then the <em>bar</em>, and a row
 * that comes after the bar is dropped before its other columns are read.
 */
final class TopRows {
  private static final int LEAST_SURPLUS = 64;

  private static final Set<Field> SIGNED =
      EnumSet.of(Field.INTEGER, Field.BIGINT, Field.HUGEINT, Field.TIMESTAMP, Field.DATE);

  private final Pipeline input;
  private final Resources resources;
  private final Pages pages;
  private final List<Type> types;
  private final List<SortKey> keys = new ArrayList<>();
  private final int[][] fieldsOfKeys;
  private final List<Scalar> keyValues = new ArrayList<>();
  private final Scalar outputs;
  private final int wanted;

  /** Whether rows that tie are equal, so that it does not matter which of them are kept. */
  private final boolean isTotal;

  private final int[] reaching = new int[Page.MOST_ROWS];
  private final int[] unbeaten = new int[Page.MOST_ROWS];
  private int[] verdicts = new int[Page.MOST_ROWS];
  private Rows held;
  private @Nullable Rows bar;
  private int sizeToTrim;
  private long reservedBytes;

  TopRows(Pipeline input, Sort sort, Resources resources) {
    this.input = input;
    this.resources = resources;
    pages = Pages.of(input, resources);
    types = input.types();
    for (SortKey key : sort.getKeysList()) {
      if (!canCompare(types.get(key.getColumn()))) {
        break;
      }
      keys.add(key);
    }
    Interpreter interpreter = pages.interpreter(input, resources);
    fieldsOfKeys = new int[keys.size()][];
    BitSet sorted = new BitSet();
    for (int key = 0; key < keys.size(); key++) {
      int column = keys.get(key).getColumn();
      fieldsOfKeys[key] = Field.positions(types, List.of(column));
      keyValues.add(interpreter.compile(input.outputs().get(column)));
      sorted.set(column);
    }
    isTotal = sorted.cardinality() == types.size();
    outputs = interpreter.compile(input.outputs());
    wanted = (int) Math.max(1, sort.getOffset() + sort.getLimit());
    held = Rows.empty(Field.of(types));
    sizeToTrim = wanted;
  }

  static boolean canCompare(Type type) {
    return type.getKind() != Type.Kind.DECIMAL;
  }

  /** The rows that are within the sort's limit, in its order, and any that tie with the last. */
  Pipeline.Held run() {
    pages.read(keys.getFirst().getDescending()).forEachRemaining(this::offer);
    trim();
    resources.releaseHeap(reservedBytes - held.bytes());
    return new Pipeline.Held(types, HeldRows.of(held));
  }

  private void offer(Page page) {
    dropByFirstKey(page);
    if (bar != null && page.size() > 0) {
      int size = page.size();
      compare(key -> keyValues.get(key).evaluate(page), size, bar);
      page.narrowTo(unbeaten, Rankings.selectUnbeaten(verdicts, size, isTotal ? -1 : 0, unbeaten));
    }
    if (page.size() > 0) {
      held.append(new Rows(outputs.evaluate(page)));
      // Sorting takes as much again.
      long more = Math.max(0, 2 * held.bytes() - reservedBytes);
      resources.requireHeap(more, 1);
      reservedBytes += more;
    }
    if (held.size() >= sizeToTrim) {
      trim();
    }
  }

  /** The quick way for most rows. Until there is a bar, the page's own values give one. */
  private void dropByFirstKey(Page page) {
    Vector first = keyValues.getFirst().evaluate(page).getFirst();
    if (!first.isPlain() || !SIGNED.contains(first.field())) {
      return;
    }
    long inversion = keys.getFirst().getDescending() ? 0 : -1;
    long least;
    if (bar != null && bar.vector(fieldsOfKeys[0][0]).isPlain()) {
      least = bar.vector(fieldsOfKeys[0][0]).value(0);
    } else if (bar == null && page.size() > wanted) {
      least = Rankings.nthGreatest(first.values(), page.size(), inversion, wanted) ^ inversion;
    } else {
      return;
    }
    int count =
        Rankings.selectAtLeast(first.values(), page.size(), inversion, least ^ inversion, reaching);
    if (count < page.size()) {
      page.narrowTo(reaching, count);
    }
  }

  private void trim() {
    int[] order = SqlOrder.of(held, types, keys);
    int count = Math.min(wanted, held.size());
    if (count == wanted) {
      Rows last = held.pick(new int[] {order[count - 1]}, 1);
      last.vectors().forEach(Vector::dropUnusedMarks);
      bar = last;
      raise(last.vector(fieldsOfKeys[0][0]));
      if (!isTotal) {
        compare(
            key -> Arrays.stream(fieldsOfKeys[key]).mapToObj(held::vector).toList(),
            held.size(),
            last);
        while (count < held.size() && verdicts[order[count]] == 0) {
          count++;
        }
      }
    }
    held = held.pick(order, count);
    sizeToTrim = count + Math.max(count, LEAST_SURPLUS);
  }

  /** Has a scan of the logs pass over the rows, and whole minutes, that are below the bar. */
  private void raise(Vector last) {
    Expression key = input.outputs().get(keys.getFirst().getColumn());
    if (pages instanceof StoredPages stored
        && key.hasColumn()
        && last.isPlain()
        && SIGNED.contains(last.field())) {
      boolean descends = keys.getFirst().getDescending();
      stored.raise(
          key.getColumn(),
          descends ? last.value(0) : Long.MIN_VALUE,
          descends ? Long.MAX_VALUE : last.value(0));
    }
  }

  /** Gives each row a verdict, which is negative if it comes before the other row. */
  private void compare(IntFunction<List<Vector>> valuesOfKey, int size, Rows other) {
    verdicts = verdicts.length < size ? new int[size] : verdicts;
    ValueCopies.fill(verdicts, 0, size, 0);
    boolean anyTie = true;
    for (int key = 0; anyTie && key < keys.size(); key++) {
      List<Vector> fields = valuesOfKey.apply(key);
      for (int part = 0; anyTie && part < fields.size(); part++) {
        anyTie = breakTies(fields.get(part), other.vector(fieldsOfKeys[key][part]), keys.get(key));
      }
    }
  }

  /** Says whether any tie is left. */
  private boolean breakTies(Vector field, Vector other, SortKey key) {
    boolean otherIsNull = other.isNull(0);
    boolean isText = field.field() == Field.VARCHAR && !otherIsNull;
    long[] values =
        isText
            ? field.placesIn(text -> SqlOrder.compareTexts(text, other.text(0)))
            : field.values();
    long otherValue = isText ? 0 : SqlOrder.comparable(field.field(), other.value(0));
    int direction = key.getDescending() ? -1 : 1;
    if (!otherIsNull
        && field.nulls() == null
        && field.carries() == null
        && other.carry(0) == 0
        && field.field() != Field.DOUBLE) {
      long flip = isText ? 0 : SqlOrder.comparable(field.field(), 0);
      return Rankings.breakTies(values, field.size(), flip, otherValue, direction, verdicts);
    }
    int ofNull = key.getNullsFirst() ? -1 : 1;
    boolean anyTie = false;
    for (int row = 0, size = field.size(); row < size; row++) {
      if (verdicts[row] != 0) {
        continue;
      }
      int order;
      int sign = direction;
      if (otherIsNull || field.isNull(row)) {
        order = Boolean.compare(field.isNull(row), otherIsNull);
        sign = ofNull;
      } else if (field.carry(row) != other.carry(0)) {
        order = Long.compare(field.carry(row), other.carry(0));
      } else {
        order = Long.compare(SqlOrder.comparable(field.field(), values[row]), otherValue);
      }
      verdicts[row] = sign * Integer.signum(order);
      anyTie |= verdicts[row] == 0;
    }
    return anyTie;
  }
}
