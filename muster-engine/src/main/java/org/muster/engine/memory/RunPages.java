package org.muster.engine.memory;

import com.google.common.base.Suppliers;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Type;
import org.muster.engine.kernels.KeyWords;
import org.muster.engine.memory.expressions.Interpreter;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.memory.expressions.Scalar;
import org.muster.engine.rows.Picks;
import org.muster.engine.rows.RowSource;
import org.muster.engine.rows.Rows;

/** The pages of rows that come in runs. Each condition sees what those before it have passed. */
final class RunPages implements Pages {
  /** Reads runs as {@link Pages} reads the rows of a range. */
  interface Ranges {
    int column();

    /** Whether it is known that no two rows have the same code. */
    default boolean hasDistinctCodes() {
      return false;
    }

    /** Whether the codes of all the runs so far have ascended, even within a range. */
    default boolean haveAscended() {
      return false;
    }

    int endOfRange(int fromCode, int mostCodes, long mostRows);

    Iterator<Run> runs(int fromCode, int toCode);
  }

  /** Any number of a block's rows, from one to just before another. */
  record Run(Page.Block block, int first, int end) {
    Run(Page.Block block, int size) {
      this(block, 0, size);
    }

    Run between(int otherFirst, int otherEnd) {
      return new Run(block, otherFirst, otherEnd);
    }

    static Run of(Rows rows) {
      return new Run(
          (field, target, picks, count) -> {
            if (Picks.areRun(picks, count)) {
              target.append(rows.vector(field), picks[0], picks[0] + count);
            } else {
              target.append(rows.vector(field), picks, 0, count);
            }
          },
          rows.size());
    }
  }

  private final List<Type> types;
  private final Iterable<Run> runs;
  private final List<Scalar> conditions = new ArrayList<>();
  private final Optional<CodedRows> coded;
  private final Optional<Ranges> ranges;
  private final Optional<Function<CodeSieve, Iterator<Run>>> sifter;
  private final LongSupplier mostRows;
  private final Supplier<Function<Run, Iterator<Page>>> pagerOfRanges =
      Suppliers.memoize(this::pager);

  RunPages(List<Type> types, RowSource source, List<Expression> conditions, Resources resources) {
    this(
        types,
        () -> Iterators.transform(source.read(), Run::of),
        source::count,
        conditions,
        resources);
  }

  RunPages(
      List<Type> types,
      Iterable<Run> runs,
      LongSupplier mostRows,
      List<Expression> conditions,
      Resources resources) {
    this.mostRows = mostRows;
    ranges = Optional.empty();
    sifter = Optional.empty();
    this.types = types;
    this.runs = runs;
    Interpreter interpreter = new Interpreter(types, resources);
    for (Expression condition : conditions) {
      this.conditions.add(interpreter.compile(condition));
    }
    coded = Optional.empty();
  }

  RunPages(Pipeline.Encoded source, List<Expression> conditions, Resources resources) {
    CodedRows rows =
        new CodedRows(
            source, column -> Objects.requireNonNull(source.dictionaries().get(column)), resources);
    types = source.types();
    Pipeline.Computed codes =
        source.codes() instanceof Grouped groups
            ? groups.meeting(conditions, rows)
            : source.codes();
    runs = codes::runs;

    coded = Optional.of(rows);
    ranges = codes.ranges();
    sifter = codes.sifter();
    // An address that comes only once is not worth remembering.
    for (Expression condition : conditions) {
      this.conditions.add(
          rows.compileHint(condition, codes.count())
              .orElseGet(
                  () ->
                      hasDistinctCodes()
                          ? rows.interpreter().compile(condition)
                          : rows.compileCondition(condition)));
    }
    mostRows = codes::count;
  }

  @Override
  public Optional<CodedRows> coded() {
    return coded;
  }

  @Override
  public long mostRows() {
    return mostRows.getAsLong();
  }

  @Override
  public Optional<Integer> sortedBy() {
    return ranges.map(Ranges::column);
  }

  boolean haveAscended() {
    return ranges.filter(Ranges::haveAscended).isPresent();
  }

  boolean hasDistinctCodes() {
    return ranges.filter(Ranges::hasDistinctCodes).isPresent();
  }

  @Override
  public int endOfRange(int fromCode, int mostCodes, long most) {
    return ranges.orElseThrow().endOfRange(fromCode, mostCodes, most);
  }

  @Override
  public Iterator<Page> read(int fromCode, int toCode) {
    return Iterators.concat(
        Iterators.transform(
            ranges.orElseThrow().runs(fromCode, toCode), pagerOfRanges.get()::apply));
  }

  @Override
  public Iterator<Page> read() {
    return Iterators.concat(Iterators.transform(runs.iterator(), pager()::apply));
  }

  @Override
  public boolean canSift() {
    return sifter.isPresent();
  }

  @Override
  public Iterator<Page> readAtLeast(CodeSieve wanted) {
    return Iterators.concat(
        Iterators.transform(sifter.orElseThrow().apply(wanted), pager()::apply));
  }

  private Function<Run, Iterator<Page>> pager() {
    Page page = new Page(types);
    int[] rows = new int[Page.MOST_ROWS];
    return run -> read(run, page, rows);
  }

  private Iterator<Page> read(Run run, Page page, int[] rows) {
    Page.Block block = coded.isPresent() ? coded.get().blockOf(run.block) : run.block;
    return new AbstractIterator<>() {
      private int next = run.first;

      @Override
      protected @Nullable Page computeNext() {
        while (next < run.end) {
          int count = Math.min(rows.length, run.end - next);
          KeyWords.number(next, count, rows);
          next += count;
          for (int i = 0; i < conditions.size() && count > 0; i++) {
            count = conditions.get(i).select(page.turnTo(block, rows, count), rows, rows);
          }
          if (count > 0) {
            return page.turnTo(block, rows, count);
          }
        }
        return endOfData();
      }
    };
  }
}
