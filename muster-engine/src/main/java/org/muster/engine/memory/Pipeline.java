package org.muster.engine.memory;

import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Scan;
import org.muster.core.plan.Table;
import org.muster.core.plan.Type;
import org.muster.engine.memory.expressions.Constants;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.memory.expressions.Interpreter;
import org.muster.engine.memory.expressions.KnownTruths;
import org.muster.engine.rows.Fallback;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.HeldRows;
import org.muster.engine.rows.RowSource;
import org.muster.engine.rows.Rows;

/**
 * Filters and projections over some rows, not yet run. However many of them are stacked, they come
 * down to conditions and outputs that read the source's own columns.
 */
public record Pipeline(Source source, List<Expression> conditions, List<Expression> outputs) {
  /** Writing projections into one another can make an expression grow exponentially. */
  private static final int MOST_EXPRESSION_BYTES = 512 << 10;

  /** Where the rows come from. */
  public sealed interface Source permits CodedSource, Streamed, Computed {
    List<Type> types();
  }

  /**
   * A table of the site's, with every column but {@code site}.
   *
   * @param selection present if only some of its rows are to be read
   * @param grain present if roll-ups that are this fine may be read in place of records
   */
  record Stored(
      Table table, List<Search> searches, Optional<Selection> selection, Optional<Grain> grain)
      implements CodedSource {
    Stored(Table table) {
      this(table, List.of(), Optional.empty(), Optional.empty());
    }

    @Override
    public CodedLayout layout() {
      return grain.isPresent() ? StoredTable.of(table).weighted() : StoredTable.of(table).records();
    }

    /** The column of times, if the table is a log. */
    Optional<Integer> time() {
      return StoredTable.of(table).time();
    }

    /** The column of addresses by which each segment is sorted, if the table has such. */
    Optional<Integer> source() {
      return StoredTable.of(table).source();
    }

    @Override
    public Stored withSearches(List<Search> others) {
      return new Stored(table, others, selection, grain);
    }

    Stored only(Selection rows) {
      return new Stored(table, searches, Optional.of(rows), grain);
    }

    /** With the two further columns of a {@link RollUp}. */
    Stored weighted(Grain finest) {
      return new Stored(table, searches, selection, Optional.of(finest));
    }

    /** The times that some conditions on these rows ask for. */
    TimeWindow windowOf(List<Expression> conditions) {
      Optional<Integer> time = time();
      TimeWindow window = TimeWindow.ALL;
      for (int i = 0; time.isPresent() && i < conditions.size(); i++) {
        window =
            window.and(
                KnownTruths.is(false, conditions.get(i))
                    ? TimeWindow.NEVER
                    : TimeWindow.of(conditions.get(i), time.get()).orElse(TimeWindow.ALL));
      }
      return window;
    }
  }

  /**
   * Some of a copy's rows: their numbers, for each segment that has any.
   *
   * @param sortedBy the column by which those segments are sorted
   */
  record Selection(RecentRows recent, Optional<Integer> sortedBy, Map<Segment, int[]> rows) {}

  /**
   * The result of an operator, whose addresses are still codes. The dictionaries are by column.
   *
   * @param codes the same rows, with a column of integers for each of addresses
   */
  record Encoded(
      CodedLayout layout,
      Computed codes,
      Map<Integer, AddressDictionary> dictionaries,
      List<Search> searches)
      implements CodedSource {
    /** Just the rows, if they have no addresses. */
    static Source of(
        List<Type> columns, Computed codes, Map<Integer, AddressDictionary> dictionaries) {
      return dictionaries.isEmpty()
          ? codes
          : new Encoded(new CodedLayout(columns, false), codes, dictionaries, List.of());
    }

    /** The same rows, readable by ranges of one of some columns if that can be arranged. */
    Encoded inOrderOfAny(List<Integer> wanted) {
      if (wanted.isEmpty()
          || codes.ranges().filter(by -> wanted.contains(by.column())).isPresent()) {
        return this;
      }
      return codes
          .inOrderOf(wanted.getFirst())
          .map(other -> new Encoded(layout, other, dictionaries, searches))
          .orElse(this);
    }

    @Override
    public Encoded withSearches(List<Search> others) {
      return new Encoded(layout, codes, dictionaries, others);
    }
  }

  /** Rows that an operator gives. */
  sealed interface Computed extends Source permits Held, Produced, Grouped {
    /** Only an upper bound, unless it {@link #isCounted}. */
    long count();

    default boolean isCounted() {
      return true;
    }

    Iterator<RunPages.Run> runs();

    /**
     * Gives at least the rows that a sieve wants. Present if that costs little more than a scan.
     */
    default Optional<Function<CodeSieve, Iterator<RunPages.Run>>> sifter() {
      return Optional.empty();
    }

    /** A new reader, if the rows can be read by ranges of a column's codes. */
    default Optional<RunPages.Ranges> ranges() {
      return Optional.empty();
    }

    /**
     * The same rows, made anew by ranges of a column of codes. Present if that is likely to pay.
     */
    default Optional<Computed> inOrderOf(int column) {
      return Optional.empty();
    }
  }

  /** Rows that are unpacked each time they are read, as those from an exchange are. */
  public record Streamed(List<Type> types, RowSource rows) implements Source {}

  /** Rows that are on the heap. */
  public record Held(List<Type> types, HeldRows rows) implements Computed {
    @Override
    public long count() {
      return rows.count();
    }

    @Override
    public Iterator<RunPages.Run> runs() {
      return Iterators.transform(rows.read(), RunPages.Run::of);
    }

    /** Some of the columns, without copying them. */
    public Held columns(List<Integer> columns) {
      int[] fields = Field.positions(types, columns);
      HeldRows picked = new HeldRows();
      for (Iterator<Rows> runs = rows.read(); runs.hasNext(); ) {
        picked.accept(runs.next().only(fields));
      }
      List<Type> pickedTypes = new ArrayList<>();
      for (int column : columns) {
        pickedTypes.add(types.get(column));
      }
      return new Held(pickedTypes, picked);
    }
  }

  public static Pipeline of(Source source) {
    List<Type> columns = source instanceof CodedSource coded ? coded.columns() : source.types();
    return new Pipeline(source, List.of(), Expressions.columns(columns.size()));
  }

  public static Pipeline of(Scan scan, String site) {
    List<Expression> outputs = new ArrayList<>();
    for (int i = 0; i < scan.getColumnsCount(); i++) {
      int column = scan.getColumns(i);
      outputs.add(column == 0 ? Expressions.text(site) : Expressions.column(column - 1));
    }
    return new Pipeline(new Stored(scan.getTable()), List.of(), outputs);
  }

  /** Stands for rows that an operator will give. It has none. */
  public static Pipeline outline(List<Type> types) {
    return of(new Held(types, new HeldRows()));
  }

  public List<Type> types() {
    return Expressions.typesOf(outputs, source.types());
  }

  public boolean readsLogs() {
    return source instanceof Stored;
  }

  /** Whether it is known to have no rows, without reading any. */
  boolean isEmpty() {
    return (source instanceof Encoded encoded ? encoded.codes : source) instanceof Computed rows
        && rows.isCounted()
        && rows.count() == 0;
  }

  /** The most rows if an operator gave them with codes for addresses and all pass, or zero. */
  public long countOfEncoded() {
    return source instanceof Encoded encoded && conditions.isEmpty() ? encoded.codes.count() : 0;
  }

  /**
   * For rows that will be read again. If they are groups, as many are kept as there is room for.
   */
  public Pipeline keepingGroups() {
    if (source instanceof Encoded encoded && encoded.codes instanceof Grouped grouped) {
      grouped.keepMore();
    }
    if ((source instanceof Encoded encoded ? encoded.codes : source) instanceof Produced produced) {
      produced.keep();
    }
    return this;
  }

  /** The same rows, for a reader of nothing but the outputs. */
  Pipeline forOutputsAlone() {
    if (!(source instanceof Encoded encoded && encoded.codes instanceof Grouped groups)
        || groups.isCounted()) {
      return this;
    }
    List<Integer> read = new ArrayList<>();
    for (Expression each : HashJoin.concat(conditions, outputs)) {
      read.addAll(Expressions.columnsOf(each));
    }
    return new Pipeline(
        new Encoded(encoded.layout, groups.readFor(read), encoded.dictionaries, encoded.searches),
        conditions,
        outputs);
  }

  /** Whether the in-memory engine can compute these expressions of the outputs. */
  public boolean supports(List<Expression> expressions) {
    return projectIfSupported(expressions).isPresent();
  }

  /** As {@link #project}, but empty unless it {@link #supports} them. */
  public Optional<Pipeline> projectIfSupported(List<Expression> expressions) {
    int width = outputs.size();
    for (int i = 0, count = expressions.size(); i < count; i++) {
      if (!Expressions.readsOnly(expressions.get(i), width)) {
        return Optional.empty();
      }
    }
    Pipeline projected = project(expressions);
    for (Expression each : projected.outputs) {
      if (!each.hasColumn() && !Interpreter.supports(each, source.types())) {
        return Optional.empty();
      }
    }
    return Optional.of(projected);
  }

  /** Whether it {@link #supports} just what the other does. */
  public boolean isLike(Pipeline other) {
    return outputs.equals(other.outputs) && source.types().equals(other.source.types());
  }

  public boolean supportsCondition(Expression condition) {
    return filterIfSupported(List.of(condition)).isPresent();
  }

  /** As {@link #filter}, but empty unless all are conditions that it {@link #supports}. */
  public Optional<Pipeline> filterIfSupported(List<Expression> more) {
    Optional<Pipeline> truths = projectIfSupported(more);
    if (truths.isEmpty()) {
      return truths;
    }
    for (Type type : truths.get().types()) {
      if (type.getKind() != Type.Kind.BOOLEAN) {
        return Optional.empty();
      }
    }
    return Optional.of(filterSource(truths.get().outputs, 0));
  }

  public Pipeline filter(List<Expression> more) {
    return filterSource(overSource(more), 0);
  }

  /** With the conditions that a filter has added to a pipeline that this one {@link #isLike}. */
  public Pipeline filterLike(Pipeline before, Pipeline after) {
    return filterSource(after.conditions, before.conditions.size());
  }

  private Pipeline filterSource(List<Expression> more, int first) {
    List<Expression> all = new ArrayList<>(conditions);
    for (int i = first; i < more.size(); i++) {
      Expressions.addConjuncts(more.get(i), all);
    }
    return new Pipeline(source, all, outputs);
  }

  public Pipeline project(List<Expression> expressions) {
    return new Pipeline(source, conditions, overSource(expressions));
  }

  /** These rows, with one row's values as constants before or after their own columns. */
  Pipeline beside(Held row, boolean rowIsFirst) {
    List<Expression> constants = Constants.literals(row.rows().read().next(), row.types());
    Fallback.unless(supports(constants), Fallback.Reason.UNUSUAL_VALUE);
    return new Pipeline(
        source,
        conditions,
        rowIsFirst ? HashJoin.concat(constants, outputs) : HashJoin.concat(outputs, constants));
  }

  /**
   * An outline of these rows with constants after their own columns, whose values are not yet
   * known.
   */
  public Pipeline besideUnknown(List<Type> types) {
    List<Expression> nulls = types.stream().map(Expressions::nullOf).toList();
    return new Pipeline(source, conditions, HashJoin.concat(outputs, nulls));
  }

  private List<Expression> overSource(List<Expression> expressions) {
    long[] bytes = {0};
    IntFunction<Expression> output =
        column -> {
          Expression expression = outputs.get(column);
          bytes[0] += expression.getSerializedSize();
          Fallback.unless(bytes[0] <= MOST_EXPRESSION_BYTES, Fallback.Reason.EXPRESSION);
          return expression;
        };
    return Expressions.substitute(expressions, output);
  }
}
