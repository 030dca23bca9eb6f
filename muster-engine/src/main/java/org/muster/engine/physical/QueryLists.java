package org.muster.engine.physical;

import static org.muster.engine.rows.QueryException.checkPlan;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.ListEncoding;
import org.muster.core.plan.ListReference;
import org.muster.core.plan.ListScan;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Relation;
import org.muster.core.plan.RelationTrees;
import org.muster.core.plan.Type;
import org.muster.core.query.Query;
import org.muster.engine.memory.expressions.Constants;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Heap;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.RowSink;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.operators.NetworkIndex;

/**
 * The rows of one query's attached lists, and of the relations that depend on nothing but a list.
 * They are shared with other queries, so nothing may change them. The job counts those that it
 * uses, since it holds them whether or not the cache does.
 */
public final class QueryLists {
  public static final QueryLists NONE =
      new QueryLists(Query.getDefaultInstance(), new ListCache(MemoryAccount.alone(0)));

  /** A relation that comes to more than this is computed like any other, and is not kept. */
  private static final long MOST_COMPUTED_BYTES = 32 << 20;

  private static final long MOST_IDLE_BYTES = 4 << 20;
  private static final int LONGEST_KEY_BYTES = 8 << 10;
  private static final int INDEX_BYTES_PER_ROW = 128;

  /** A question may scan a short list several times, however full the pool is. */
  private static final long UNCOUNTED_BYTES = 8 << 20;

  /** A list's rows, with an index of one column. */
  public record Indexed(Rows rows, NetworkIndex index) {
    long bytes() {
      return rows.bytes() + index.bytes();
    }
  }

  private record RowsKey(Relation relation) {}

  private record IndexKey(Relation relation, int column) {}

  private final Query query;
  private final ListCache cache;
  private long slightBytesLeft = 1 << 20;
  private final Map<Record, Object> held = new HashMap<>();
  private final Set<ListReference> scanned = new HashSet<>();
  private final Map<IndexKey, Long> reservedForOneJoin = new HashMap<>();
  private long furtherScansBytes;
  private long insistedBytes;
  private long idleBytes;

  /** For one job. */
  public QueryLists(Query query, ListCache cache) {
    this.query = query;
    this.cache = cache;
  }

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
   * The rows of a relation that {@link #canKeep} accepts, unless they are too large or find no
   * room.
   *
   * @param compute gives the rows to a sink. It is not used for a plain scan of a list
   */
  public Optional<Rows> rows(Relation relation, Place place, Consumer<RowSink> compute) {
    return hold(
        new RowsKey(relation),
        Rows.class,
        () -> make(relation, 0, place, compute),
        Rows::bytes,
        bytes ->
            relation.hasList()
                ? insistOn(relation.getList(), bytes, place)
                : (isSlight(bytes) || place.reserveSpareHeap(bytes, 0)));
  }

  /** Neither engine can do without a list's own rows. Its first scan does not wait for the pool. */
  private boolean insistOn(ListScan scan, long bytes, Place place) {
    furtherScansBytes += scanned.contains(scan.getList()) ? bytes : 0;
    if (!scanned.add(scan.getList()) && furtherScansBytes > UNCOUNTED_BYTES) {
      place.workspace().insistOnHeap(bytes);
      insistedBytes += bytes;
    }
    return true;
  }

  /** As {@link #rows}, with an index. The two are kept together, since rows have no fixed order. */
  public Optional<Indexed> indexed(
      Relation relation, int column, Place place, Consumer<RowSink> compute) {
    // An earlier join that has not released it may still need it.
    reservedForOneJoin.remove(new IndexKey(relation, column));
    return hold(
        new IndexKey(relation, column),
        Indexed.class,
        () ->
            make(relation, INDEX_BYTES_PER_ROW, place, compute)
                .map(
                    rows -> {
                      int[] fields = Field.positions(typesOf(relation), List.of(column));
                      return new Indexed(
                          rows,
                          new NetworkIndex(Arrays.stream(fields).mapToObj(rows::vector).toList()));
                    }),
        Indexed::bytes,
        bytes -> isSlight(bytes) || reserveIndex(new IndexKey(relation, column), bytes, place));
  }

  private boolean reserveIndex(IndexKey key, long bytes, Heap heap) {
    boolean isGranted = heap.reserveSpareHeap(bytes, 0);
    if (isGranted) {
      reservedForOneJoin.put(key, bytes);
    }
    return isGranted;
  }

  /**
   * Says that the join which has just got this index no longer refers to it. The first few stay,
   * since each slice of a stage runs its joins again.
   */
  public void release(Relation relation, int column, Heap heap) {
    IndexKey key = new IndexKey(relation, column);
    Long bytes = reservedForOneJoin.remove(key);
    if (bytes != null) {
      if (idleBytes > MOST_IDLE_BYTES) {
        held.remove(key);
        heap.releaseHeap(bytes);
      }
      idleBytes += bytes;
    }
  }

  /** Takes so many bytes from the little that a job's lists may have while the pool is empty. */
  private boolean isSlight(long bytes) {
    boolean fits = bytes <= slightBytesLeft;
    slightBytesLeft -= fits ? bytes : 0;
    return fits;
  }

  private <T> Optional<T> hold(
      Record key,
      Class<T> type,
      Supplier<Optional<T>> maker,
      ToLongFunction<T> bytes,
      LongPredicate reserve) {
    if (!held.containsKey(key)) {
      cache
          .get(key, type, maker, bytes)
          .filter(value -> reserve.test(bytes.applyAsLong(value)))
          .ifPresent(value -> held.put(key, value));
    }
    return Optional.ofNullable(held.get(key)).map(type::cast);
  }

  private Optional<Rows> make(
      Relation relation, int moreBytesPerRow, Place place, Consumer<RowSink> compute) {
    Rows all = Rows.empty(Field.of(typesOf(relation)));
    if (relation.hasList()) {
      decode(relation.getList(), all);
    } else {
      AtomicBoolean isWhole = new AtomicBoolean(true);
      Set<Record> heldBefore = Set.copyOf(held.keySet());
      long reservedBefore = place.workspace().reservedHeap() - insistedBytes;
      compute.accept(
          run -> {
            // Vectors grow by doubling.
            long bytes = 2 * run.usedBytes() + (long) moreBytesPerRow * run.size();
            if (isWhole.get() && isSlight(bytes)) {
              all.append(run);
            } else if (isWhole.get()
                && all.bytes() <= MOST_COMPUTED_BYTES
                && place.reserveHeap(bytes, 1)) {
              all.append(run);
            } else {
              isWhole.set(false);
            }
          });
      // Of the steps that led to these rows, only the list's own scan is worth holding.
      held.keySet()
          .removeIf(
              key ->
                  !heldBefore.contains(key)
                      && !(key instanceof RowsKey(Relation below) && below.hasList()));
      place.releaseHeap(place.workspace().reservedHeap() - insistedBytes - reservedBefore);
      if (!isWhole.get() || all.bytes() > MOST_COMPUTED_BYTES) {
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
