package org.muster.engine.memory;

import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.muster.core.plan.Column;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Scan;
import org.muster.core.plan.Table;
import org.muster.core.plan.Type;
import org.muster.core.schema.Schema;
import org.muster.core.schema.TableDefinition;
import org.muster.engine.memory.expressions.Constants;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.memory.expressions.Interpreter;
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
      Table table,
      List<Type> columns,
      List<Search> searches,
      Optional<Selection> selection,
      Optional<Grain> grain)
      implements CodedSource {
    Stored(Table table) {
      this(
          table,
          Schema.ingestedColumns(table).stream().map(Column::getType).toList(),
          List.of(),
          Optional.empty(),
          Optional.empty());
    }

    /** The column of times, if the table is a log. */
    Optional<Integer> time() {
      return Schema.definition(table).storedTime();
    }

    /** The column of addresses by which each segment is sorted, if the table has such. */
    Optional<Integer> source() {
      TableDefinition definition = Schema.definition(table);
      return definition.endpoints().map(ends -> definition.position(ends.source()) - 1);
    }

    @Override
    public Stored withSearches(List<Search> others) {
      return new Stored(table, columns, others, selection, grain);
    }

    Stored only(Selection rows) {
      return new Stored(table, columns, searches, Optional.of(rows), grain);
    }

    @Override
    public List<Integer> codedTexts() {
      List<Integer> texts = new ArrayList<>();
      for (int column = 0; column < columns.size(); column++) {
        if (columns.get(column).getKind() == Type.Kind.TEXT) {
          texts.add(column);
        }
      }
      return texts;
    }

    /** With the two further columns of a {@link RollUp}. */
    Stored weighted(Optional<Grain> finest) {
      Stream<Type> more =
          Stream.of(Type.Kind.BIGINT, Type.Kind.TIMESTAMP)
              .map(kind -> Type.newBuilder().setKind(kind).build());
      return new Stored(
          table, Stream.concat(columns.stream(), more).toList(), searches, selection, finest);
    }

    /** The times that some conditions on these rows ask for. */
    TimeWindow windowOf(List<Expression> conditions) {
      Optional<Integer> time = time();
      return conditions.stream()
          .flatMap(each -> time.flatMap(column -> TimeWindow.of(each, column)).stream())
          .reduce(TimeWindow.ALL, TimeWindow::and);
    }
  }

  /** Some of a copy's rows: their numbers, for each segment that has any. */
  record Selection(RecentRows recent, Map<Segment, int[]> rows) {}

  /**
   * The result of an operator, whose addresses are still codes. The dictionaries are by column.
   *
   * @param codes the same rows, with a column of integers for each of addresses
   */
  record Encoded(
      List<Type> columns,
      Computed codes,
      Map<Integer, AddressDictionary> dictionaries,
      List<Search> searches)
      implements CodedSource {
    /** Just the rows, if they have no addresses. */
    static Source of(
        List<Type> columns, Computed codes, Map<Integer, AddressDictionary> dictionaries) {
      return dictionaries.isEmpty() ? codes : new Encoded(columns, codes, dictionaries, List.of());
    }

    @Override
    public Encoded withSearches(List<Search> others) {
      return new Encoded(columns, codes, dictionaries, others);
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

    /** A new reader, if the rows can be read by ranges of a column's codes. */
    default Optional<RunPages.Ranges> ranges() {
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
      rows.read()
          .forEachRemaining(
              run -> picked.accept(new Rows(Arrays.stream(fields).mapToObj(run::vector).toList())));
      return new Held(columns.stream().map(types::get).toList(), picked);
    }
  }

  public static Pipeline of(Source source) {
    List<Type> columns = source instanceof CodedSource coded ? coded.columns() : source.types();
    return new Pipeline(source, List.of(), Expressions.columns(columns.size()));
  }

  public static Pipeline of(Scan scan, String site) {
    return new Pipeline(
        new Stored(scan.getTable()),
        List.of(),
        scan.getColumnsList().stream()
            .map(column -> column == 0 ? Expressions.text(site) : Expressions.column(column - 1))
            .toList());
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

  /** The most rows if an operator gave them with codes for addresses and all pass, or zero. */
  public long countOfEncoded() {
    return source instanceof Encoded encoded && conditions.isEmpty() ? encoded.codes.count() : 0;
  }

  /**
   * For rows that will be read again. If they are groups, as many are kept as there is room for.
   */
  public Pipeline keepingGroups() {
    if (source instanceof Encoded encoded && encoded.codes instanceof Grouped grouped) {
      grouped.keep(Long.MAX_VALUE);
    }
    if ((source instanceof Encoded encoded ? encoded.codes : source) instanceof Produced produced) {
      produced.keep();
    }
    return this;
  }

  /** Whether the in-memory engine can compute these expressions of the outputs. */
  public boolean supports(List<Expression> expressions) {
    return expressions.stream().allMatch(each -> Expressions.readsOnly(each, outputs.size()))
        && overSource(expressions).stream()
            .allMatch(each -> Interpreter.supports(each, source.types()));
  }

  public boolean supportsCondition(Expression condition) {
    return supports(List.of(condition))
        && Expressions.typesOf(List.of(condition), types()).getFirst().getKind()
            == Type.Kind.BOOLEAN;
  }

  public Pipeline filter(List<Expression> more) {
    Stream<Expression> added =
        overSource(more).stream().flatMap(condition -> Expressions.conjuncts(condition).stream());
    return new Pipeline(source, Stream.concat(conditions.stream(), added).toList(), outputs);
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
          bytes[0] += outputs.get(column).getSerializedSize();
          Fallback.unless(bytes[0] <= MOST_EXPRESSION_BYTES, Fallback.Reason.EXPRESSION);
          return outputs.get(column);
        };
    return expressions.stream().map(each -> Expressions.substitute(each, output)).toList();
  }
}
