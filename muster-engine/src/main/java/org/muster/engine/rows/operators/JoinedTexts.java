package org.muster.engine.rows.operators;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import org.muster.core.plan.Measure;
import org.muster.core.plan.SortKey;
import org.muster.core.plan.Type;
import org.muster.engine.rows.Fallback;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.RowSink;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.ordering.SqlOrder;

/** string_agg, which also makes arrays. It keeps its rows, and sorts them when it is drained. */
final class JoinedTexts implements Accumulator {
  /** DuckDB has limits on longer texts, and says which one a question has passed. */
  private static final int MOST_CHARACTERS = 30_000;

  private static final int GROUP = 0;
  private static final int TEXT = 1;

  private final Measure measure;
  private final int[] inputFields;
  private final List<Type> types =
      Lists.newArrayList(Type.newBuilder().setKind(Type.Kind.INTEGER).build());
  private final List<SortKey> order = new ArrayList<>(SqlOrder.ascending(List.of(GROUP)));

  /** The group and the text of each row, and then its sort keys. */
  private final Rows rows;

  private int[] firstPlaces = {};

  JoinedTexts(Measure measure, List<Type> inputTypes) {
    this.measure = measure;
    List<Integer> columns = new ArrayList<>(measure.getArgumentsList());
    for (SortKey key : measure.getOrderByList()) {
      columns.add(key.getColumn());
      order.add(key.toBuilder().setColumn(columns.size()).build());
    }
    if (measure.getDistinct() || measure.getOrderByCount() > 0) {
      order.addAll(SqlOrder.ascending(List.of(TEXT)));
    }
    inputFields = Field.positions(inputTypes, columns);
    columns.forEach(column -> types.add(inputTypes.get(column)));
    rows = Rows.empty(Field.of(types));
  }

  @Override
  public void resize(int groups) {
    firstPlaces = new int[groups];
  }

  /** Sorting takes about twice as much again. */
  @Override
  public long bytes() {
    return 3 * rows.bytes() + (long) Integer.BYTES * firstPlaces.length;
  }

  @Override
  public void add(int[] groups, int count, Rows input) {
    rows.vector(GROUP).append(groups, count);
    for (int field = 0; field < inputFields.length; field++) {
      rows.vector(TEXT + field).append(input.vector(inputFields[field]), 0, count);
    }
  }

  @Override
  public void drain(int[] groups, int count, List<Vector> result) {
    int[] sorted = SqlOrder.of(rows, types, order);
    for (int place = rows.size() - 1; place >= 0; place--) {
      firstPlaces[(int) rows.vector(GROUP).value(sorted[place])] = place;
    }
    Vector target = result.getFirst();
    int first = target.grow(count);
    for (int i = 0; i < count; i++) {
      int row = first + i;
      joined(groups[i], sorted)
          .ifPresentOrElse(
              text -> target.values()[row] = target.intern(text), () -> target.setNull(row));
      Fallback.unless(target.textBytes() <= RowSink.RUN_BYTES, Fallback.Reason.TOO_MUCH_TEXT);
    }
    rows.clear();
  }

  private Optional<String> joined(int group, int[] sorted) {
    Vector texts = rows.vector(TEXT);
    StringJoiner all = new StringJoiner(measure.getSeparator());
    long last = -1;
    for (int place = firstPlaces[group];
        place < rows.size() && rows.vector(GROUP).value(sorted[place]) == group;
        place++) {
      int row = sorted[place];
      if (!texts.isNull(row) && !(measure.getDistinct() && texts.value(row) == last)) {
        last = texts.value(row);
        Fallback.unless(
            all.add(texts.text(row)).length() <= MOST_CHARACTERS, Fallback.Reason.TOO_MUCH_TEXT);
      }
    }
    return last < 0 ? Optional.empty() : Optional.of(all.toString());
  }
}
