package org.muster.engine.physical;

import static org.muster.engine.rows.QueryException.checkPlan;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.ListEncoding;
import org.muster.core.plan.ListScan;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Relation;
import org.muster.core.plan.RelationTrees;
import org.muster.core.plan.Type;
import org.muster.core.query.Query;
import org.muster.engine.memory.expressions.Constants;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.RowSink;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.operators.NetworkIndex;

/**
 * The rows of one query's attached lists, and of the relations that depend on nothing but a list.
 * They are shared with other queries, so nothing may change them.
 */
public record QueryLists(Query query, ListCache cache) {
  public static final QueryLists NONE =
      new QueryLists(Query.getDefaultInstance(), new ListCache(MemoryAccount.alone(0)));

  /** A relation that comes to more than this is computed like any other, and is not kept. */
  private static final long MOST_COMPUTED_BYTES = 32 << 20;

  private static final int LONGEST_KEY_BYTES = 8 << 10;

  /** A list's rows, with an index of one column. */
  public record Indexed(Rows rows, NetworkIndex index) {}

  private record RowsKey(Relation relation) {}

  private record IndexKey(Relation relation, int column) {}

  /**
   * Whether the relation has the same rows at every site and in every query, and is worth keeping.
   */
  public static boolean canKeep(Relation relation) {
    return RelationTrees.isOverOneList(relation)
        && !namesSite(relation)
        && (relation.hasList() || relation.getSerializedSize() <= LONGEST_KEY_BYTES);
  }

  /** For a relation that {@link #canKeep} accepts. */
  private static List<Type> typesOf(Relation relation) {
    return Trees.typesOf(
        relation, RelationTrees.inputs(relation).stream().map(QueryLists::typesOf).toList());
  }

  /**
   * The rows of a relation that {@link #canKeep} accepts, unless they are too large.
   *
   * @param compute gives the rows to a sink. It is not used for a plain scan of a list
   */
  public Optional<Rows> rows(Relation relation, Consumer<RowSink> compute) {
    return cache.get(new RowsKey(relation), Rows.class, () -> make(relation, compute), Rows::bytes);
  }

  /** The same, with an index. Rows and index are kept together, since rows have no fixed order. */
  public Optional<Indexed> indexed(Relation relation, int column, Consumer<RowSink> compute) {
    return cache.get(
        new IndexKey(relation, column),
        Indexed.class,
        () ->
            make(relation, compute)
                .map(
                    rows -> {
                      int[] fields = Field.positions(typesOf(relation), List.of(column));
                      return new Indexed(
                          rows,
                          new NetworkIndex(Arrays.stream(fields).mapToObj(rows::vector).toList()));
                    }),
        made -> made.rows.bytes() + made.index.bytes());
  }

  private Optional<Rows> make(Relation relation, Consumer<RowSink> compute) {
    Rows all = Rows.empty(Field.of(typesOf(relation)));
    if (relation.hasList()) {
      decode(relation.getList(), all);
    } else {
      compute.accept(
          run -> {
            if (all.bytes() <= MOST_COMPUTED_BYTES) {
              all.append(run);
            }
          });
      if (all.bytes() > MOST_COMPUTED_BYTES) {
        return Optional.empty();
      }
    }
    // After this, reading a vector no longer changes it.
    all.vectors()
        .forEach(vector -> vector.reserve(vector.values().length == 0 ? 0 : vector.size()));
    return Optional.of(all);
  }

  private void decode(ListScan scan, Rows target) {
    int number = query.getPlan().getListsList().indexOf(scan.getList());
    checkPlan(number >= 0 && number < query.getListContentsCount(), "no such list");
    ByteString content = query.getListContents(number);
    List<Type> types = scan.getList().getTypesList();
    List<List<Vector>> byColumn = new ArrayList<>();
    types.forEach(_ -> byColumn.add(new ArrayList<>()));
    int field = 0;
    for (int column : scan.getColumnsList()) {
      int width = Field.of(types.get(column)).size();
      byColumn.get(column).addAll(target.vectors().subList(field, field + width));
      field += width;
    }
    try {
      ListEncoding.read(
          scan.getList(),
          content,
          (value, column) -> {
            if (!byColumn.get(column).isEmpty()) {
              append(value, types.get(column), byColumn.get(column));
            }
          });
    } catch (IllegalArgumentException unlike) {
      throw QueryException.invalidPlan("a list that is not as described: " + unlike.getMessage());
    }
  }

  private static void append(Literal value, Type type, List<Vector> fields) {
    Vector first = fields.getFirst();
    if (value.hasDigits() && type.getKind() == Type.Kind.DECIMAL) {
      first.repeat(first.intern(value.getDigits()), 1);
    } else if (value.hasDigits() || value.hasFloating()) {
      Constants.append(value, type, fields, 1);
    } else {
      boolean isDate = type.getKind() == Type.Kind.DATE;
      checkPlan(
          Constants.isPlain(
              value, isDate ? type.toBuilder().setKind(Type.Kind.INTEGER).build() : type),
          "a list with a value out of range");
      Constants.append(value, type, fields, 1);
    }
  }

  private static boolean namesSite(Relation relation) {
    return namesSite(relation.getFilter().getCondition())
        || relation.getProject().getExpressionsList().stream().anyMatch(QueryLists::namesSite)
        || RelationTrees.inputs(relation).stream().anyMatch(QueryLists::namesSite);
  }

  private static boolean namesSite(Expression expression) {
    return expression.getCall().getOperator() == Call.Operator.SITE_NAME
        || expression.getCall().getArgumentsList().stream().anyMatch(QueryLists::namesSite);
  }
}
