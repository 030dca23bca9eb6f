package org.muster.engine.duckdb.sql;

import static org.muster.engine.rows.QueryException.checkPlan;
import static org.muster.engine.rows.QueryException.invalidPlan;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Supplier;
import org.muster.core.plan.Aggregate;
import org.muster.core.plan.Join;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Sort;
import org.muster.core.plan.Type;
import org.muster.core.plan.Union;
import org.muster.core.plan.Values;
import org.muster.core.plan.Window;
import org.muster.core.plan.WindowCall;
import org.muster.core.runtime.Interruption;

/** Renders the relations of one statement. */
final class Relations {
  private static final int MOST_NESTED_GROUPINGS = 3;

  /** For more, DuckDB may sort all the rows. */
  private static final int MOST_ROWS_OF_A_TOP_N = 5_000;

  private final Names names;
  private final Leaves leaves;
  private final List<Supplier<Select>> shared = new ArrayList<>();
  private int enclosingGroupings;

  Relations(Names names, Leaves leaves, List<Relation> sharedRelations) {
    this.names = names;
    this.leaves = leaves;
    sharedRelations.forEach(relation -> shared.add(names.share(render(relation))));
  }

  Select render(Relation relation) {
    return render(relation, Optional.empty());
  }

  /** The result may lack rows that have none of the sought addresses. */
  private Select render(Relation relation, Optional<SoughtAddresses> sought) {
    Interruption.check();
    Optional<StoredScan> stored = StoredScan.match(relation, sought, leaves);
    if (stored.isPresent()) {
      return stored.get().render();
    }
    Optional<SoughtAddresses> below = sought.flatMap(addresses -> addresses.below(relation));
    return switch (relation.getKindCase()) {
      case SCAN -> leaves.ownSite(relation.getScan());
      case RECEIVE -> leaves.receive(relation.getReceive());
      case SHARED -> {
        checkPlan(
            relation.getShared() >= 0 && relation.getShared() < shared.size(),
            "no such shared relation");
        yield shared.get(relation.getShared()).get();
      }
      case VALUES -> values(relation.getValues());
      case FILTER -> {
        // The planner has moved the condition as far as it may go, so DuckDB must leave it here.
        Select input = names.fenced(render(relation.getFilter().getInput(), below));
        Value test = Operators.render(relation.getFilter().getCondition(), input.columns(), leaves);
        yield input.where(PushedConditions.opaque(List.of(test.sql())));
      }
      case PROJECT -> {
        Select input = names.plain(render(relation.getProject().getInput(), below));
        yield input.with(
            Operators.render(relation.getProject().getExpressionsList(), input.columns(), leaves));
      }
      case AGGREGATE -> grouping(() -> aggregate(relation.getAggregate(), below));
      case JOIN -> {
        names.size().addJoin();
        yield join(relation.getJoin());
      }
      case SORT -> sort(relation.getSort());
      case UNION -> union(relation.getUnion());
      case WINDOW -> grouping(() -> window(relation.getWindow()));
      case LIST -> throw invalidPlan("a list that has not become an input");
      case KIND_NOT_SET -> throw invalidPlan("a relation that this peer does not know");
    };
  }

  /**
   * Renders an aggregate or a window. DuckDB goes twice through all that lies below each, even
   * behind a fence, so a deep one is computed apart.
   */
  private Select grouping(Supplier<Select> renderer) {
    boolean apart = enclosingGroupings > 0 && enclosingGroupings % MOST_NESTED_GROUPINGS == 0;
    enclosingGroupings++;
    Select grouped = renderer.get();
    enclosingGroupings--;
    return apart ? names.share(grouped).get() : grouped;
  }

  private Select values(Values values) {
    List<Type> types = values.getTypesList();
    if (values.getRowsCount() == 0) {
      return new Select("(SELECT 1)", types.stream().map(Literals::nullOf).toList()).where("false");
    }
    List<String> rows = new ArrayList<>();
    for (Values.Row row : values.getRowsList()) {
      checkPlan(row.getValuesCount() == types.size(), "a row of the wrong width");
      List<String> parts = new ArrayList<>();
      for (int i = 0; i < types.size(); i++) {
        parts.addAll(Literals.render(row.getValues(i), types.get(i)).parts());
      }
      rows.add(parts.isEmpty() ? "(1)" : "(" + String.join(", ", parts) + ")");
    }
    return names.alias("(VALUES " + String.join(", ", rows) + ")", types);
  }

  private Select aggregate(Aggregate aggregate, Optional<SoughtAddresses> sought) {
    names.size().addMeasures(aggregate.getMeasuresList());
    Optional<StoredAggregate> stored = StoredAggregate.match(aggregate, sought, leaves);
    if (stored.isPresent()) {
      return stored.get().render(leaves);
    }
    Select input = names.metered(render(aggregate.getInput(), sought));
    List<Value> keys = input.columns(aggregate.getKeysList());
    List<Value> measures =
        aggregate.getMeasuresList().stream().map(each -> Measures.render(each, input)).toList();
    return names.group(input, keys, measures);
  }

  private Select join(Join join) {
    OptionalInt networks = leaves.networkSet(join.getRight());
    Select left = render(join.getLeft(), soughtOnLeft(join, networks));
    if (networks.isPresent()) {
      return search(join, names.plain(left), networks.getAsInt());
    }
    Select right = render(join.getRight(), soughtOnRight(join, left.columns().size()));
    JoinConditions conditions = JoinConditions.of(join.getConditionsList(), left.columns().size());
    return new Joins(names, leaves, conditions).render(join.getKind(), left, right);
  }

  /** The addresses for which a left row can find a match, if it needs one among constants. */
  private Optional<SoughtAddresses> soughtOnLeft(Join join, OptionalInt networks) {
    if (join.getKind() != Join.Kind.INNER && join.getKind() != Join.Kind.SEMI) {
      return Optional.empty();
    }
    if (networks.isPresent()) {
      int column = Searches.address(join);
      return leaves.networksIn(networks.getAsInt()).map(all -> SoughtAddresses.in(column, all));
    }
    return join.getRight().hasValues()
        ? widthOf(join.getLeft())
            .flatMap(width -> SoughtAddresses.among(join.getRight().getValues(), width, join))
        : Optional.empty();
  }

  private static Optional<SoughtAddresses> soughtOnRight(Join join, int leftWidth) {
    return join.getKind() == Join.Kind.INNER && join.getLeft().hasValues()
        ? SoughtAddresses.among(join.getLeft().getValues(), 0, join)
            .flatMap(sought -> sought.renumbered(column -> column - leftWidth))
        : Optional.empty();
  }

  /** For the kinds of relation through which sought addresses reach a scan. */
  private static Optional<Integer> widthOf(Relation relation) {
    return switch (relation.getKindCase()) {
      case SCAN -> Optional.of(relation.getScan().getColumnsCount());
      case FILTER -> widthOf(relation.getFilter().getInput());
      case PROJECT -> Optional.of(relation.getProject().getExpressionsCount());
      case AGGREGATE ->
          Optional.of(
              relation.getAggregate().getKeysCount() + relation.getAggregate().getMeasuresCount());
      default -> Optional.empty();
    };
  }

  private static Select search(Join join, Select left, int networks) {
    Value mark = Searches.mark(networks, left.column(Searches.address(join)));
    if (join.getKind() == Join.Kind.MARK) {
      return left.with(Joins.concat(left.columns(), List.of(mark)));
    }
    return left.where(join.getKind() == Join.Kind.SEMI ? mark.sql() : "NOT " + mark.sql());
  }

  private Select sort(Sort sort) {
    checkPlan(sort.getOffset() >= 0 && sort.getLimit() >= 0, "a negative limit");
    Select rows = names.metered(render(sort.getInput()));
    boolean sortsAll =
        sort.getKeysCount() > 0
            && (!sort.hasLimit() || sort.getLimit() > MOST_ROWS_OF_A_TOP_N - sort.getOffset());
    Select input = sortsAll ? gathered(rows) : rows;
    return names.close(
        input,
        Measures.orderBy(sort.getKeysList(), position -> sortKey(input.column(position)))
            + (sort.hasLimit() ? " LIMIT " + sort.getLimit() : "")
            + (sort.getOffset() > 0 ? " OFFSET " + sort.getOffset() : ""));
  }

  /**
   * The same rows from one source, which can spill. A sort cannot start to spill once one branch of
   * a union has ended, and a compacted log is a union of segments. See
   * journal/bugs/sort-of-segments-ran-out-of-memory.md.
   */
  private Select gathered(Select rows) {
    return names.share(rows).get();
  }

  /**
   * Hides where a key comes from. Otherwise DuckDB pushes a top-N's bound into the scan, past
   * fences and casts, and has skipped rows that belong in the answer. See
   * journal/bugs/largest-flows-wrong-after-a-cast.md.
   */
  private static Value sortKey(Value column) {
    return new Value(
        column.type(), column.parts().stream().map("greatest(%s)"::formatted).toList());
  }

  private Select union(Union union) {
    checkPlan(union.getInputsCount() > 0, "an empty union");
    return names.union(union.getInputsList().stream().map(this::render).toList());
  }

  private Select window(Window window) {
    Select rows = names.metered(render(window.getInput()));
    List<WindowCall> calls = window.getCallsList().stream().map(WholeFrames::bounded).toList();
    names.size().addWindows(calls, Value.partsOf(rows.columns()).size());
    // An earlier block works out how long each joined text will be.
    List<Value> lengths =
        calls.stream()
            .filter(Measures::joinsTexts)
            .map(call -> Measures.length(call, rows))
            .toList();
    Select measured = names.plain(rows.with(Joins.concat(rows.columns(), lengths)));
    int width = rows.columns().size();
    Select input = measured.with(measured.columns().subList(0, width));
    List<Value> columns = new ArrayList<>(input.columns());
    int nextLength = width;
    for (WindowCall call : calls) {
      columns.add(
          Measures.joinsTexts(call)
              ? Measures.joinedTexts(call, input, measured.column(nextLength++))
              : Measures.render(call, input, leaves));
    }
    return names.close(input.with(columns));
  }
}
