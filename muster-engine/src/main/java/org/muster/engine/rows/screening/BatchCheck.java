package org.muster.engine.rows.screening;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.muster.core.execution.Submission;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Type;
import org.muster.core.plan.checks.RelationBounds;
import org.muster.core.query.Batch;
import org.muster.core.runtime.SplitMix;
import org.muster.engine.duckdb.sql.Statements;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.ordering.OrderCheck;
import org.muster.engine.rows.ordering.RowOrder;
import org.muster.engine.rows.packing.Batches;

/** Checks one site's batch of one exchange. A breach is thrown as a {@link QueryException}. */
final class BatchCheck {
  /** What all the batches of one exchange must satisfy, in terms of their fields. */
  static final class Rules {
    private final Exchange exchange;
    private final List<Relation> shared;
    private final RelationBounds bounds;
    private final List<Field> fields;
    private final List<ColumnCheck> columns = new ArrayList<>();
    private final long mostRows;

    /** The fields in which no two rows may agree, in the order by which a site sorts its rows. */
    private final int @Nullable [] key;

    Rules(Exchange exchange, List<Relation> shared, RelationBounds bounds) {
      this.exchange = exchange;
      this.shared = shared;
      this.bounds = bounds;
      fields = Field.of(exchange.getTypesList());
      for (int column = 0, field = 0; column < exchange.getTypesCount(); column++) {
        columns.add(
            new ColumnCheck(exchange.getTypes(column), bounds.columns().get(column), field));
        field += Field.of(exchange.getTypes(column)).size();
      }
      mostRows = bounds.mostRows().min(BigInteger.valueOf(UnpackedSize.MOST_ROWS)).longValue();

      var unique = bounds.key();
      key =
          unique == null
              ? null
              : Field.positions(
                  exchange.getTypesList(),
                  RowOrder.columnsOf(exchange).stream().filter(unique::contains).toList());
    }

    /**
     * Whether a site casts a column of the key to another type as it sends it. That can make
     * different keys equal, so equal keys then prove nothing. It is slow, since it renders the
     * relation.
     *
     * <p>No cast changes an address, and the sites' policies rely on a key of addresses being
     * enforced without exception.
     */
    private boolean keyIsCast() {
      List<Type> computed = Statements.typesOf(exchange.getSource(), shared, List.of());
      return requireNonNull(bounds.key()).stream()
          .filter(column -> exchange.getTypes(column).getKind() != Type.Kind.INET)
          .anyMatch(
              column -> {
                Type sent = exchange.getTypes(column);
                return computed.get(column).getKind() != sent.getKind()
                    || computed.get(column).getScale() != sent.getScale();
              });
    }
  }

  private final Rules rules;
  private final Submission sender;
  private final Batch batch;
  private boolean allPagesPassed;
  private boolean keysAscend;

  /** Checks all that can be told without unpacking the rows. */
  BatchCheck(Rules rules, Submission sender, Batch batch) {
    this.rules = rules;
    this.sender = sender;
    this.batch = batch;
    require(batch.getRows() >= 0 && batch.getRows() <= rules.mostRows, "there are too many rows");
  }

  static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new QueryException(otherwise);
    }
  }

  /** The batch's pages, each of which is checked before it is handed on. */
  Iterator<Rows> inspect(Iterator<Rows> pages) {
    return new Inspection(pages);
  }

  /** Checks whatever the merge has left unread, and that the keys are unique. */
  void complete() {
    if (!allPagesPassed) {
      inspect(read()).forEachRemaining(_ -> {});
    }
    // A second seed rules out that two different keys had the same hash by chance.
    require(
        rules.key == null
            || keysAscend
            || !hashesRepeat(rules.key)
            || !hashesRepeat(rules.key)
            || rules.keyIsCast(),
        "two rows have the same key");
  }

  private Iterator<Rows> read() {
    return new Batches(rules.fields, List.of(batch)).read();
  }

  /**
   * For a batch that is not one sorted run, as a very large one is not. The seed is random, so that
   * nobody can send a site traffic whose keys collide and thus have it rejected.
   */
  private boolean hashesRepeat(int[] key) {
    long seed = ThreadLocalRandom.current().nextLong();
    HashFunction ofText = Hashing.sipHash24(seed, ~seed);
    long[] hashes = new long[(int) batch.getRows()];
    int next = 0;
    for (Iterator<Rows> pages = read(); pages.hasNext(); ) {
      Rows page = pages.next();
      for (int row = 0; row < page.size(); row++) {
        long hash = seed;
        for (int field : key) {
          Vector vector = page.vector(field);
          boolean isText = vector.field() == Field.VARCHAR && !vector.isNull(row);
          hash = SplitMix.at(hash, vector.isNull(row) ? 1 : 0);
          hash = SplitMix.at(hash, vector.carry(row));
          hash =
              SplitMix.at(
                  hash,
                  isText
                      ? ofText.hashUnencodedChars(vector.text(row)).asLong()
                      : vector.value(row));
        }
        hashes[next++] = hash;
      }
    }
    Arrays.sort(hashes);
    return IntStream.range(1, hashes.length).anyMatch(at -> hashes[at] == hashes[at - 1]);
  }

  /** One reading of the batch. */
  private final class Inspection extends AbstractIterator<Rows> {
    private final Iterator<Rows> pages;
    private final UnpackedSize size = new UnpackedSize();

    /** Keys that strictly ascend are unique, which spares nearly every batch a second reading. */
    private final @Nullable OrderCheck order =
        rules.key == null ? null : new OrderCheck(rules.key, true);

    private boolean ascending = true;

    Inspection(Iterator<Rows> pages) {
      this.pages = pages;
    }

    @Override
    protected @Nullable Rows computeNext() {
      if (!pages.hasNext()) {
        allPagesPassed = true;
        keysAscend = ascending;
        return endOfData();
      }
      Rows page = pages.next();
      size.accept(page);
      for (ColumnCheck column : rules.columns) {
        column.check(page, sender);
      }
      ascending = order != null && order.holdsWith(page);
      return page;
    }
  }
}
