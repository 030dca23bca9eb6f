package org.muster.engine.memory;

import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Join;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Sort;
import org.muster.core.plan.SortKey;
import org.muster.core.plan.Type;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.memory.expressions.Interpreter;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.memory.expressions.Scalar;
import org.muster.engine.rows.Fallback;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.HeldRows;
import org.muster.engine.rows.RowSource;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.operators.NetworkSet;

/**
 * The operators of the in-memory engine, for one step of one query. Each gives the rows that DuckDB
 * would, though in no particular order, or throws {@link Fallback} and has no effect.
 */
public final class InMemoryEngine {
  private static final long MOST_LEADING = 100_000;
  private static final Set<Type.Kind> RANKED =
      EnumSet.of(
          Type.Kind.INTEGER,
          Type.Kind.BIGINT,
          Type.Kind.HUGEINT,
          Type.Kind.TIMESTAMP,
          Type.Kind.INTERVAL);

  private final Resources resources;

  public InMemoryEngine(Resources resources) {
    this.resources = resources;
  }

  public Resources resources() {
    return resources;
  }

  /** Whether the sort has a small limit, and a first key that is a whole number or a time. */
  public static boolean canFindLeading(Sort sort, List<Type> types) {
    return hasSmallLimit(sort, types) && TopRows.canCompare(types.get(sort.getKeys(0).getColumn()));
  }

  static boolean hasSmallLimit(Sort sort, List<Type> types) {
    return sort.hasLimit()
        && Math.min(sort.getLimit(), sort.getOffset()) >= 0
        && Math.max(sort.getLimit(), sort.getOffset()) <= MOST_LEADING
        && sort.getKeysCount() > 0
        && sort.getKeysList().stream()
            .allMatch(key -> key.getColumn() >= 0 && key.getColumn() < types.size());
  }

  static boolean canRankBy(SortKey key, List<Type> types) {
    int column = key.getColumn();
    return column >= 0 && column < types.size() && RANKED.contains(types.get(column).getKind());
  }

  /** Rows that can be read without failing. Plain columns of the logs stay off the heap. */
  public RowSource rows(Pipeline pipeline) {
    if (pipeline.source() instanceof Pipeline.Streamed streamed
        && pipeline.equals(Pipeline.of(streamed))) {
      return streamed.rows();
    }
    if (!pipeline.readsLogs() || pipeline.outputs().stream().anyMatch(Expression::hasCall)) {
      return hold(pipeline).rows();
    }
    StoredPages pages = (StoredPages) Pages.of(pipeline, resources);
    long count = pages.count();
    var _ = outputsOf(pipeline);
    return new RowSource() {
      @Override
      public long count() {
        return count;
      }

      @Override
      public Iterator<Rows> read() {
        Scalar outputs = outputsOf(pipeline);
        return Iterators.transform(pages.read(), page -> new Rows(outputs.evaluate(page)));
      }
    };
  }

  /** The pipeline's rows, on the heap. */
  Pipeline.Held hold(Pipeline pipeline) {
    Fallback.unless(!pipeline.outputs().isEmpty(), Fallback.Reason.EXPRESSION);
    if (pipeline.source() instanceof Pipeline.Held held && pipeline.conditions().isEmpty()) {
      return project(held, pipeline.outputs());
    }

    Pages source = Pages.of(pipeline, resources);
    // Rows that are known not to fit should not be unpacked in vain.
    long expected =
        switch (pipeline.source()) {
          case Pipeline.Streamed streamed when pipeline.conditions().isEmpty() ->
              streamed.rows().count();
          case Pipeline.Encoded encoded when encoded.codes().isCounted() ->
              pipeline.countOfEncoded();
          default -> source instanceof StoredPages stored ? stored.count() : 0;
        };
    Scalar outputs = outputsOf(pipeline);
    Iterator<Rows> pages =
        Iterators.transform(source.read(), page -> new Rows(outputs.evaluate(page)));
    return gather(pages, pipeline.types(), expected, resources);
  }

  /** The same rows. If an operator gave them and only a few pass, those are not tested again. */
  public Pipeline testedOnce(Pipeline pipeline) {
    if (pipeline.readsLogs() || pipeline.conditions().isEmpty()) {
      return pipeline;
    }
    List<Type> types = pipeline.source().types();
    Scalar columns = new Interpreter(types, resources).compile(Expressions.columns(types.size()));
    Rows passing = Rows.empty(Field.of(types));
    for (Iterator<Page> pages = Pages.of(pipeline, resources).read(); pages.hasNext(); ) {
      passing.append(new Rows(columns.evaluate(pages.next())));
      if (passing.size() > Page.MOST_ROWS) {
        return pipeline;
      }
    }
    resources.requireHeap(passing.bytes(), 1);
    return new Pipeline(
        new Pipeline.Held(types, HeldRows.of(passing)), List.of(), pipeline.outputs());
  }

  /** See {@link AscendingRuns#of}. Reading them may throw {@link Fallback}. */
  public Optional<Iterator<Rows>> ascending(Pipeline pipeline, List<Integer> order) {
    return AscendingRuns.of(pipeline, order, resources);
  }

  public Pipeline aggregate(Pipeline input, Grouping grouping) {
    Optional<WeightedGrouping> weighted = WeightedGrouping.of(input, grouping, resources);
    if (weighted.isPresent()) {
      return WeightedGrouping.restored(
          aggregate(weighted.get().input(), weighted.get().grouping()), grouping);
    }
    return SingleRowGroups.of(input, grouping)
        .orElseGet(() -> new Aggregation(input, grouping, resources).result());
  }

  /**
   * An inner, semi or anti join with exactly one row, as a filter and a projection of the left
   * side. So a threshold or a total that is joined to the logs does not make them leave their
   * compact form.
   */
  public Pipeline joinOneRow(Pipeline left, Pipeline.Held right, Join join) {
    Pipeline pairs = left.beside(right, false);
    List<Expression> conditions = join.getConditionsList();
    Fallback.unless(
        conditions.stream().allMatch(pairs::supportsCondition), Fallback.Reason.EXPRESSION);
    if (join.getKind() == Join.Kind.ANTI) {
      Expression all =
          Expressions.condition(
              Call.Operator.AND, plus(conditions, Expressions.truth()).toArray(Expression[]::new));
      conditions =
          List.of(
              Expressions.condition(
                  Call.Operator.NOT,
                  Expressions.condition(
                      Call.Operator.IS_NOT_DISTINCT_FROM, all, Expressions.truth())));
      Fallback.unless(pairs.supports(conditions), Fallback.Reason.EXPRESSION);
    }
    Pipeline matched = pairs.filter(conditions);
    return join.getKind() == Join.Kind.INNER
        ? matched
        : matched.project(Expressions.columns(left.outputs().size()));
  }

  /** A semi, anti or mark join that asks whether one of the networks holds a column's address. */
  public Pipeline search(Pipeline left, int column, NetworkSet networks, Join.Kind kind) {
    Expression address = left.outputs().get(column);
    if (!(left.source() instanceof CodedSource coded) || !address.hasColumn()) {
      return marked(left, kind, List.of(Expressions.column(column)), networks::holds);
    }
    // Over codes the search is one more column, so that no row has to be copied.
    Expression found = Expressions.column(coded.types().size());
    CodedSource searched =
        coded.withSearches(
            plus(coded.searches(), new CodedSource.Search(address.getColumn(), networks)));
    if (kind == Join.Kind.MARK) {
      return new Pipeline(searched, left.conditions(), plus(left.outputs(), found));
    }
    Expression kept =
        kind == Join.Kind.SEMI ? found : Expressions.condition(Call.Operator.NOT, found);
    return new Pipeline(searched, plus(left.conditions(), kept), left.outputs());
  }

  private static <T> List<T> plus(List<T> list, T last) {
    return HashJoin.concat(list, List.of(last));
  }

  /**
   * A semi, anti or mark join, given a function that says which keys have a match. The other
   * columns are read only for the rows that are kept.
   */
  private Pipeline marked(
      Pipeline left, Join.Kind kind, List<Expression> keys, Function<Rows, Vector> matches) {
    Pages source = Pages.of(left, resources);
    Scalar keysOf = outputsOf(left.project(keys));
    Scalar outputs = outputsOf(left);
    int[] places = new int[Page.MOST_ROWS];
    long wanted = kind == Join.Kind.SEMI ? 1 : 0;
    Iterator<Rows> pages =
        Iterators.transform(
            source.read(),
            page -> {
              Vector marks = matches.apply(new Rows(keysOf.evaluate(page)));
              if (kind == Join.Kind.MARK) {
                return new Rows(plus(outputs.evaluate(page), marks));
              }
              long[] values = marks.values();
              int count = 0;
              for (int row = 0; row < page.size(); row++) {
                places[count] = row;
                count += (int) (values[row] ^ wanted ^ 1);
              }
              return new Rows(outputs.evaluate(page.narrowTo(places, count)));
            });
    List<Type> types = new ArrayList<>(left.types());
    if (kind == Join.Kind.MARK) {
      types.add(Expressions.truth().getType());
    }
    return Pipeline.of(gather(pages, types, 0, resources));
  }

  /** The inputs must have the same types, but for their nullability. */
  public Pipeline union(List<Pipeline> inputs) {
    List<Type> types =
        inputs.getFirst().types().stream()
            .map(type -> type.toBuilder().setNullable(true).build())
            .toList();
    return UnionOfLogs.of(inputs, types, resources).orElseGet(() -> heldUnion(inputs, types));
  }

  private Pipeline heldUnion(List<Pipeline> inputs, List<Type> types) {
    HeldRows all = new HeldRows();
    inputs.forEach(input -> hold(input).rows().read().forEachRemaining(all::accept));
    resources.requireHeap(all.count(), Long.BYTES * Field.of(types).size());
    return Pipeline.of(new Pipeline.Held(types, all));
  }

  /** See {@link TopRows#run}. */
  public Pipeline.Held leading(Pipeline rows, Sort sort) {
    return heaviestFirst(
        rows,
        sort.getKeys(0),
        sort.getOffset() + sort.getLimit(),
        some -> new TopRows(some, sort, resources).run());
  }

  public Pipeline leading(Pipeline input, GroupLeaders leaders) {
    return Pipeline.of(
        leaders.partition().isEmpty()
            ? heaviestFirst(
                input, leaders.key(), leaders.count(), some -> leaders.run(some, resources))
            : leaders.run(input, resources));
  }

  /**
   * Looks for the leading groups among those that outweigh all {@link LoneRows}, and then in all.
   */
  private static Pipeline.Held heaviestFirst(
      Pipeline rows, SortKey key, long wanted, Function<Pipeline, Pipeline.Held> leaders) {
    if (!key.getDescending()
        || !(rows.source() instanceof Pipeline.Encoded encoded
            && encoded.codes() instanceof Grouped groups)) {
      return leaders.apply(rows);
    }
    Expression measure = Expressions.column(key.getColumn());
    Type.Kind kind = rows.types().get(key.getColumn()).getKind();
    return groups
        .loneRowsFor(rows.outputs().get(key.getColumn()))
        .filter(lone -> lone.readerAbove(lone.bound()).isPresent())
        .map(lone -> Expressions.literal(kind, Literal.newBuilder().setInteger(lone.bound())))
        .map(bound -> Expressions.condition(Call.Operator.GREATER, measure, bound))
        .flatMap(isHeavy -> rows.filterIfSupported(List.of(isHeavy)))
        .map(leaders)
        .filter(heavy -> heavy.count() >= Math.max(1, wanted))
        .orElseGet(() -> leaders.apply(rows));
  }

  /** Unpacking received rows again would cost more than holding them does. */
  Pipeline toReadTwice(Pipeline input) {
    return input.source() instanceof Pipeline.Streamed
        ? Pipeline.of(hold(input))
        : input.keepingGroups();
  }

  /** A projection of all the rows. The columns that it only passes on are not copied. */
  private Pipeline.Held project(Pipeline.Held held, List<Expression> outputs) {
    List<Expression> made = new ArrayList<>();
    List<Integer> columns = new ArrayList<>();
    for (Expression output : outputs) {
      columns.add(output.hasColumn() ? output.getColumn() : held.types().size() + made.size());
      if (!output.hasColumn()) {
        made.add(output);
      }
    }
    return (made.isEmpty() ? held : widened(held, made)).columns(columns);
  }

  /** The rows with further columns. */
  private Pipeline.Held widened(Pipeline.Held held, List<Expression> made) {
    List<Type> madeTypes = Expressions.typesOf(made, held.types());
    HeldRows wider = new HeldRows();
    Scalar scalars = new Interpreter(held.types(), resources).compile(made);
    for (Iterator<Rows> runs = held.rows().read(); runs.hasNext(); ) {
      Rows run = runs.next();
      Rows added = Rows.empty(Field.of(madeTypes));

      resources.requireHeap(run.size(), Long.BYTES * added.vectors().size());
      new RunPages(held.types(), HeldRows.of(run), List.of(), resources)
          .read()
          .forEachRemaining(
              page -> {
                Rows values = new Rows(scalars.evaluate(page));
                resources.requireHeap(values.textBytes(), 1);
                added.append(values);
              });
      wider.accept(new Rows(HashJoin.concat(run.vectors(), added.vectors())));
    }
    return new Pipeline.Held(HashJoin.concat(held.types(), madeTypes), wider);
  }

  /** Copies pages to the heap, if it has room. The number of rows is zero if it is not known. */
  static Pipeline.Held gather(
      Iterator<Rows> pages, List<Type> types, long count, Resources resources) {
    List<Field> fields = Field.of(types);
    Fallback.unless(!fields.isEmpty(), Fallback.Reason.EXPRESSION);
    resources.requireHeap(count, Long.BYTES * fields.size());
    Iterator<Rows> counted =
        Iterators.transform(
            pages,
            page -> {
              long numberBytes = count > 0 ? 0 : (long) Long.BYTES * page.size() * fields.size();
              resources.requireHeap(numberBytes + page.textBytes(), 1);
              return page;
            });
    HeldRows rows = new HeldRows();
    RowSource.copy(counted, count, fields, rows);
    return new Pipeline.Held(types, rows);
  }

  private Scalar outputsOf(Pipeline pipeline) {
    return new Interpreter(pipeline.source().types(), resources).compile(pipeline.outputs());
  }
}
