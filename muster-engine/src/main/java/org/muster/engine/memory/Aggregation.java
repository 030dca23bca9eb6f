package org.muster.engine.memory;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Type;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.memory.expressions.Interpreter;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.memory.expressions.Scalar;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.HeldRows;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.operators.Combiner;
import org.muster.engine.rows.operators.KeyTable;
import org.muster.engine.rows.operators.Totals;

/**
 * Runs a {@link Grouping} over a pipeline. Each row is given the number of its group, and is then
 * added into arrays.
 */
final class Aggregation {
  /** With fewer rows than this share of a dictionary, hashing is quicker than an array by code. */
  private static final int MOST_CODES_PER_ROW = 8;

  private final Pipeline input;
  private final List<Type> resultTypes;
  private final Combiner combiner;
  private final Resources resources;

  private final Pipeline keys;
  private final Scalar arguments;
  private final List<Vector> unreadKeys;
  private final int[] groups = new int[Page.MOST_ROWS];
  private Totals totals;
  private GroupNumbers numbers;
  private long reservedBytes;

  Aggregation(Pipeline pipeline, Grouping grouping, Resources resources) {
    input = pipeline.project(grouping.columns());
    resultTypes = grouping.resultTypes();
    this.resources = resources;
    List<Expression> columns = input.outputs();
    keys = new Pipeline(input.source(), List.of(), columns.subList(0, grouping.keyCount()));
    Interpreter interpreter = new Interpreter(input.source().types(), resources);
    // The only measures of addresses here are counts, for which their codes will do.
    List<Expression> read =
        columns.subList(grouping.keyCount(), columns.size()).stream()
            .map(each -> input.source() instanceof CodedSource coded ? coded.coded(each) : each)
            .toList();
    arguments = interpreter.compile(read);
    List<Type> types = new ArrayList<>(keys.types());
    types.addAll(Expressions.typesOf(read, input.source().types()));
    combiner = Combiner.forTotals(grouping.aggregate(), types).orElseThrow();
    unreadKeys = Rows.empty(Field.of(keys.types())).vectors();
    numbers = GroupNumbers.of(keys, interpreter, Optional.empty());
    totals = combiner.totals(1);
  }

  Pipeline.Source run() {
    Pages pages = Pages.of(input, resources);
    Rows groups = runOver(pages);
    resources.releaseHeap(reservedBytes - groups.bytes());
    Map<Integer, AddressDictionary> dictionaries = new HashMap<>();
    for (int key = 0; key < keys.outputs().size(); key++) {
      if (readsCodes(pages) && resultTypes.get(key).getKind() == Type.Kind.INET) {
        dictionaries.put(
            key, pages.coded().orElseThrow().dictionaryOf(keys.outputs().get(key).getColumn()));
      }
    }
    return Pipeline.Encoded.of(
        resultTypes,
        new Pipeline.Held(
            CodedSource.asHeld(resultTypes, dictionaries.keySet()), HeldRows.of(groups)),
        dictionaries);
  }

  private Rows runOver(Pages pages) {
    long rows =
        switch (input.source()) {
          case Pipeline.Encoded encoded when encoded.codes() instanceof Pipeline.Held held ->
              held.count();
          case Pipeline.Held held -> held.count();
          default -> pages instanceof StoredPages stored ? stored.mostRows() : 0;
        };
    begin(pages, rows);
    pages
        .read()
        .forEachRemaining(
            page -> {
              numbers.number(page, groups);
              add(page);
            });
    return result();
  }

  /** Chooses how to number the groups of about so many rows. */
  private void begin(Pages pages, long rows) {
    if (readsCodes(pages)) {
      CodedRows coded = pages.coded().orElseThrow();
      long codes =
          coded
              .source()
              .onlyAddressOf(keys.outputs())
              .map(column -> coded.dictionaryOf(column).size())
              .orElse(0);
      numbers = GroupNumbers.of(keys, coded, Optional.empty(), rows * MOST_CODES_PER_ROW >= codes);
    }
    numbers.table().ifPresent(table -> table.expect(rows));
    totals.expect(rows);
  }

  /**
   * Whether the addresses among the keys can all be read as codes, as one that is computed cannot.
   */
  private boolean readsCodes(Pages pages) {
    return pages.coded().isPresent()
        && IntStream.range(0, keys.outputs().size())
            .allMatch(
                key ->
                    resultTypes.get(key).getKind() != Type.Kind.INET
                        || keys.outputs().get(key).hasColumn());
  }

  private long bytes() {
    return totals.bytes() + numbers.table().map(KeyTable::bytes).orElse(0L);
  }

  private void makeRoom() {
    int groupCount = numbers.count();
    reserveInAll(
        totals.bytesWithRoomFor(groupCount) + numbers.table().map(KeyTable::bytes).orElse(0L));
    totals.makeRoom(groupCount);
  }

  /** Only the groups that have rows need room here, which may be few of a dictionary's codes. */
  private Rows result() {
    makeRoom();
    reserveInAll(bytes() + (long) totals.countWithRows() * combiner.bytesPerResult());
    return numbers.result(totals);
  }

  private void reserveInAll(long bytes) {
    if (bytes > reservedBytes) {
      resources.requireHeap(bytes - reservedBytes, 1);
      reservedBytes = bytes;
    }
  }

  private void add(Page page) {
    makeRoom();
    List<Vector> fields = new ArrayList<>(unreadKeys);
    fields.addAll(arguments.evaluate(page));
    totals.add(groups, page.size(), new Rows(fields));
  }
}
