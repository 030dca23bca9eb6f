package org.muster.engine.memory;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.muster.core.plan.Column;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Scan;
import org.muster.core.plan.Table;
import org.muster.core.plan.Type;
import org.muster.core.schema.Schema;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.memory.expressions.Interpreter;
import org.muster.engine.rows.Fallback;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.HeldRows;
import org.muster.engine.rows.RowSource;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.operators.NetworkSet;

/**
 * Filters and projections over some rows, not yet run. However many of them are stacked, they come
 * down to conditions and outputs that read the source's own columns.
 */
public record Pipeline(Source source, List<Expression> conditions, List<Expression> outputs) {
  /** Writing projections into one another can make an expression grow exponentially. */
  private static final int MOST_EXPRESSION_BYTES = 512 << 10;

  /** Where the rows come from. */
  public sealed interface Source permits Stored, Streamed, Held, Pairs {
    List<Type> types();
  }

  /**
   * A table of the site's, with every column but {@code site}. After those come columns that no
   * plan can name: the code of each address in its {@link AddressDictionary}, and the result of
   * each search.
   */
  record Stored(Table table, List<Search> searches) implements Source {
    /** Whether one of the networks holds the address in a column. */
    record Search(int column, NetworkSet networks) {}

    private static final Type CODE = Type.newBuilder().setKind(Type.Kind.INTEGER).build();

    @Override
    public List<Type> types() {
      List<Type> types =
          new ArrayList<>(Lists.transform(Schema.ingestedColumns(table), Column::getType));
      types.addAll(Collections.nCopies(countAddresses(types.size()), CODE));
      types.addAll(Collections.nCopies(searches.size(), Expressions.truth().getType()));
      return types;
    }

    /** The stored column of addresses that these expressions read, if they read nothing else. */
    Optional<Integer> onlyAddressOf(List<Expression> expressions) {
      List<Integer> read =
          expressions.stream()
              .flatMap(each -> Expressions.columnsOf(each).stream())
              .distinct()
              .toList();
      return read.size() == 1 && types().get(read.getFirst()).getKind() == Type.Kind.INET
          ? Optional.of(read.getFirst())
          : Optional.empty();
    }

    /** The column that has the codes of a column of addresses. */
    Expression codesOf(int column) {
      return Expressions.column(Schema.ingestedColumns(table).size() + countAddresses(column));
    }

    /** The searches that must be the same for these expressions to mean the same. */
    List<Search> searchesOf(List<Expression> expressions) {
      int firstSearch = types().size() - searches.size();
      return expressions.stream().allMatch(each -> Expressions.readsOnly(each, firstSearch))
          ? List.of()
          : searches;
    }

    private int countAddresses(int columns) {
      return (int)
          Schema.ingestedColumns(table).stream()
              .limit(columns)
              .filter(column -> column.getType().getKind() == Type.Kind.INET)
              .count();
    }
  }

  /** Rows that are unpacked each time they are read, as those from an exchange are. */
  public record Streamed(List<Type> types, RowSource rows) implements Source {}

  /** Rows that are on the heap. */
  public record Held(List<Type> types, HeldRows rows) implements Source {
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
    return new Pipeline(source, List.of(), Expressions.columns(source.types().size()));
  }

  public static Pipeline of(Scan scan, String site) {
    return new Pipeline(
        new Stored(scan.getTable(), List.of()),
        List.of(),
        scan.getColumnsList().stream()
            .map(column -> column == 0 ? Expressions.text(site) : Expressions.column(column - 1))
            .toList());
  }

  public List<Type> types() {
    return Expressions.typesOf(outputs, source.types());
  }

  public boolean readsLogs() {
    return source instanceof Stored;
  }

  /** Whether the in-memory engine can compute these expressions of the outputs. */
  public boolean supports(List<Expression> expressions) {
    return expressions.stream().allMatch(each -> Expressions.readsOnly(each, outputs.size()))
        && overSource(expressions).stream()
            .allMatch(each -> Interpreter.supports(each, source.types(), readsLogs()));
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

  private List<Expression> overSource(List<Expression> expressions) {
    long[] bytes = {0};
    IntFunction<Expression> output =
        column -> {
          bytes[0] += outputs.get(column).getSerializedSize();
          Fallback.unless(bytes[0] <= MOST_EXPRESSION_BYTES);
          return outputs.get(column);
        };
    return expressions.stream().map(each -> Expressions.substitute(each, output)).toList();
  }
}
