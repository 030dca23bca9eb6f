package org.muster.engine.memory;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Type;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.memory.expressions.Interpreter;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.memory.expressions.Scalar;
import org.muster.engine.rows.Heap;

/**
 * The input of a join or a window, ready to be read. The expressions that it is given are over the
 * input's own columns.
 */
final class OpenInput {
  /** Gives an operator's rows for the codes from one to just before another. */
  interface RunsOfRange {
    Iterator<RunPages.Run> runs(int fromCode, int toCode);
  }

  private final Pipeline rows;
  private final Pages pages;
  private final Heap heap;
  private final Interpreter interpreter;
  private final List<Expression> held;
  private final Map<Integer, AddressDictionary> dictionaries = new HashMap<>();

  /** It tries to be sorted by one of some expressions. */
  OpenInput(Pipeline rows, boolean keepsCodes, List<Expression> wanted, Resources resources) {
    this.rows = rows;
    heap = resources;
    List<Expression> columns = new ArrayList<>(rows.project(wanted).outputs());
    columns.removeIf(each -> !each.hasColumn());
    pages = Pages.of(rows, Subnets.columnsAmong(columns, rows.source()), resources);
    interpreter = new Interpreter(rows.source().types(), resources);
    held = new ArrayList<>(rows.outputs());
    for (int column = 0; keepsCodes && column < held.size(); column++) {
      Optional<AddressDictionary> dictionary = dictionaryOf(Expressions.column(column));
      if (dictionary.isPresent()) {
        dictionaries.put(column, dictionary.get());
        held.set(column, coded(Expressions.column(column)));
      }
    }
  }

  Heap heap() {
    return heap;
  }

  /** Whether all the addresses among the columns can be read as codes. */
  static boolean canKeepCodes(Pipeline rows) {
    List<Type> types = rows.types();
    return IntStream.range(0, types.size())
        .filter(column -> types.get(column).getKind() == Type.Kind.INET)
        .allMatch(
            column ->
                rows.source() instanceof CodedSource && rows.outputs().get(column).hasColumn());
  }

  Pages pages() {
    return pages;
  }

  /** Of the logs, the number of rows, which costs a scan. Of others, only a bound. */
  long countRows() {
    return pages instanceof StoredPages stored ? stored.count() : pages.mostRows();
  }

  List<Type> types() {
    return rows.types();
  }

  /** The columns as the operator passes them on, over the source. */
  List<Expression> held() {
    return held;
  }

  /** Those of the columns that are passed on as codes, by their places after so many others. */
  Map<Integer, AddressDictionary> dictionaries(int offset) {
    Map<Integer, AddressDictionary> moved = new HashMap<>();
    dictionaries.forEach((column, dictionary) -> moved.put(offset + column, dictionary));
    return moved;
  }

  /** Whether a column that is passed on as codes has an empty dictionary. */
  boolean lacksCodes() {
    return dictionaries.values().stream().anyMatch(each -> each.size() == 0);
  }

  /** Present if the expression is an address that the source has codes for. */
  Optional<AddressDictionary> dictionaryOf(Expression expression) {
    Expression read = overSource(expression);
    return pages
        .coded()
        .filter(coded -> read.hasColumn() && coded.source().isAddress(read.getColumn()))
        .map(coded -> coded.dictionaryOf(read.getColumn()));
  }

  /** Whether the rows can be read by ranges of this address. */
  boolean isSortedBy(Expression expression) {
    Expression read = overSource(expression);
    return read.hasColumn() && pages.sortedBy().equals(Optional.of(read.getColumn()));
  }

  Expression overSource(Expression expression) {
    return rows.project(List.of(expression)).outputs().getFirst();
  }

  /** The same, but as its codes if it has any. */
  Expression coded(Expression expression) {
    Expression read = overSource(expression);
    return rows.source() instanceof CodedSource source ? source.coded(read) : read;
  }

  Scalar compile(List<Expression> overSource) {
    return interpreter.compile(overSource);
  }

  List<Type> typesOf(List<Expression> overSource) {
    return Expressions.typesOf(overSource, rows.source().types());
  }

  Page newPage() {
    return new Page(rows.source().types());
  }

  /** The ranges of an operator that passes these columns on, after so many others. */
  Optional<RunPages.Ranges> ranges(int offset, RunsOfRange operator) {
    return dictionaries.keySet().stream()
        .filter(column -> isSortedBy(Expressions.column(column)))
        .min(Comparator.naturalOrder())
        .map(
            column ->
                new RunPages.Ranges() {
                  @Override
                  public int column() {
                    return offset + column;
                  }

                  @Override
                  public int endOfRange(int fromCode, int mostCodes, long mostRows) {
                    return pages.endOfRange(fromCode, mostCodes, mostRows);
                  }

                  @Override
                  public Iterator<RunPages.Run> runs(int fromCode, int toCode) {
                    return operator.runs(fromCode, toCode);
                  }
                });
  }

  /** The runs of a range, from those of shorter ones. The function says where each of them ends. */
  static Iterator<RunPages.Run> inSteps(
      int fromCode, int toCode, IntUnaryOperator end, RunsOfRange step) {
    return Iterators.concat(
        new AbstractIterator<Iterator<RunPages.Run>>() {
          private int next = fromCode;

          @Override
          protected @Nullable Iterator<RunPages.Run> computeNext() {
            if (next >= toCode) {
              return endOfData();
            }
            int from = next;
            next = Math.clamp(end.applyAsInt(from), from + 1, toCode);
            return step.runs(from, next);
          }
        });
  }
}
