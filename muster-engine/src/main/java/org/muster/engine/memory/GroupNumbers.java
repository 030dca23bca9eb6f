package org.muster.engine.memory;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.muster.core.plan.Type;
import org.muster.engine.memory.expressions.Interpreter;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.memory.expressions.Scalar;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.operators.KeyTable;
import org.muster.engine.rows.operators.Totals;

/**
 * Numbers the groups of an aggregate. A key that has a {@link KeyIndex} is read as its number in
 * that dictionary, which is much shorter than an address. If it is the only key, that is the
 * group's number too. Otherwise the keys are looked up in a hash table.
 */
final class GroupNumbers {
  /** What must be kept with an aggregate's totals, for a later query to go on with them. */
  record State(KeyTable table, Map<Integer, Object> lineages) {}

  private final List<Type> types;
  private final Map<Integer, KeyIndex> indexes;
  private final List<Scalar> keys = new ArrayList<>();
  private final KeyTable table;
  private final Vector[] codes;

  /**
   * @param indexes by the place of their key
   * @param earlier the table of a state with the same lineages, if there is one
   */
  GroupNumbers(
      Pipeline keyColumns,
      Map<Integer, KeyIndex> indexes,
      Optional<KeyTable> earlier,
      Interpreter interpreter) {
    types = keyColumns.types();
    this.indexes = indexes;
    keyColumns.outputs().forEach(key -> keys.add(interpreter.compile(key)));
    codes = new Vector[types.size()];
    Arrays.setAll(codes, _ -> new Vector(Field.INTEGER));
    table =
        earlier.orElseGet(
            () ->
                new KeyTable(
                    IntStream.range(0, types.size())
                        .boxed()
                        .flatMap(key -> fieldsOf(key).stream())
                        .toList()));
  }

  static Map<Integer, Object> lineagesOf(Map<Integer, KeyIndex> indexes) {
    return ImmutableMap.copyOf(Maps.transformValues(indexes, KeyIndex::lineage));
  }

  State state() {
    return new State(table, lineagesOf(indexes));
  }

  /** More than the greatest number so far. Without keys, every row is of group 0. */
  int count() {
    return onlyIndex().map(KeyIndex::keyCount).orElse(Math.max(1, table.count()));
  }

  long bytes() {
    return table.bytes();
  }

  /** Writes the group of each row of a page. There must be no indexes. */
  void number(Page page, int[] groups) {
    if (!keys.isEmpty()) {
      table.add(keys.stream().flatMap(key -> key.evaluate(page).stream()).toList(), groups);
    }
  }

  /** The same for a page that holds these rows of a segment. */
  void number(Page page, Segment segment, int[] rows, int[] groups) {
    Optional<KeyIndex> only = onlyIndex();
    if (only.isPresent()) {
      only.get().numbersOf(segment).getSmall(rows, page.size(), groups);
    } else if (!keys.isEmpty()) {
      List<Vector> fields = new ArrayList<>();
      for (int key = 0; key < keys.size(); key++) {
        KeyIndex index = indexes.get(key);
        if (index == null) {
          fields.addAll(keys.get(key).evaluate(page));
        } else {
          codes[key].clear();
          index.numbersOf(segment).appendTo(codes[key], rows, page.size());
          fields.add(codes[key]);
        }
      }
      table.add(fields, groups);
    }
  }

  /** A row for each group that has any. */
  Rows result(Totals totals) {
    if (keys.isEmpty()) {
      return totals.result(List.of(), new int[] {0});
    }
    return onlyIndex().map(index -> index.result(totals)).orElseGet(() -> resultOfTable(totals));
  }

  private Rows resultOfTable(Totals totals) {
    int[] present = totals.placesWithRows(Rows.numbers(0, table.count()));
    Iterator<Vector> stored = table.keys(present).iterator();
    List<Vector> fields = new ArrayList<>();
    for (int key = 0; key < keys.size(); key++) {
      KeyIndex index = indexes.get(key);
      if (index == null) {
        fieldsOf(key).forEach(_ -> fields.add(stored.next()));
      } else {
        fields.addAll(index.keysOf(stored.next()).vectors());
      }
    }
    return totals.result(fields, present);
  }

  private Optional<KeyIndex> onlyIndex() {
    return Optional.ofNullable(keys.size() == 1 ? indexes.get(0) : null);
  }

  private List<Field> fieldsOf(int key) {
    return indexes.containsKey(key) ? List.of(Field.INTEGER) : Field.of(types.get(key));
  }
}
