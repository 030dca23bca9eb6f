package org.muster.store;

import com.google.common.collect.Maps;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.muster.core.plan.Table;
import org.muster.core.query.CoveredSite;
import org.muster.store.batches.Gap;
import org.muster.store.database.Database;
import org.muster.store.errors.StoreException;
import org.muster.store.reading.Head;
import org.muster.store.reading.HeldBatch;
import org.muster.store.reading.HeldRows;
import org.muster.store.reading.LatestBatches;
import org.muster.store.reading.TableReader;
import org.muster.store.segments.Period;
import org.muster.store.segments.Tombstone;
import org.muster.store.segments.Tombstones;
import org.muster.store.writing.BatchLog;

/**
 * One fixed, durable state of a site's tables, and a connection to read it with. Any number of
 * statements see the same rows until it is closed. For one thread at a time.
 */
public final class Snapshot implements AutoCloseable {
  /** Statements that only read. */
  public interface Reading {
    void run(TableReader reader) throws SQLException;
  }

  /** Adds to a database what it keeps only while it is open, such as functions. */
  public interface Equipment {
    void addTo(Connection connection) throws SQLException;
  }

  /** Opens the same snapshot again. */
  interface Twin {
    Snapshot open() throws StoreException;
  }

  private final String site;
  private final Head head;
  private final List<Gap> unstored;
  private final Losses losses;
  private final Connection connection;
  private final BatchLog log;
  private final LatestBatches latest;
  private final Tombstones tombstones;
  private final SilentHours silentHours;
  private final IncompleteLists incompleteLists;
  private final GapCache gaps;
  private final Database database;
  private final Twin twin;
  private final Runnable release;
  private boolean closed;

  /** Shared with its duplicates, which work for the same question. */
  private Object party = new Object();

  Snapshot(
      String site,
      Head head,
      List<Gap> unstored,
      Losses losses,
      ReopeningDatabase.Open open,
      Connection connection,
      Twin twin,
      Runnable release) {
    database = open.database();
    this.twin = twin;
    log = open.log();
    latest = open.latest();
    tombstones = open.tombstones();
    silentHours = open.silentHours();
    incompleteLists = open.incompleteLists();
    gaps = open.gaps();
    this.site = site;
    this.head = head;
    this.unstored = unstored;
    this.losses = losses;
    this.connection = connection;
    this.release = release;
  }

  /** The snapshot's line in a manifest. */
  public CoveredSite covered() {
    return head.describe(site);
  }

  /**
   * The same in full, for a question that reads these times of each table. That takes a statement
   * only if its blocklist is new, or its gaps or held records have changed.
   */
  public CoveredSite covered(Supplier<Map<Table, Period>> windows) throws SQLException {
    CoveredSite.Builder covered = covered().toBuilder().setHeldRecords(head.heldRecords());
    head.oldestRecord().ifPresent(covered::setOldestRecordMillis);
    List<Gap> others = new ArrayList<>(unstored);
    IncompleteLists.Delivery list = incompleteLists.deliveryOf(head.blocklistSequence(), this);
    others.addAll(list.gaps());
    others.addAll(losses.gapsOf(head, list.batch()));
    long lastGapMillis =
        head.heldRecords() > 0
            ? Long.MAX_VALUE
            : others.stream()
                .mapToLong(Gap::toMillis)
                .reduce(head.doubts().lastGapMillis(), Math::max);
    if (lastGapMillis == Head.NEVER) {
      return covered.build();
    }
    Map<Table, Period> affected =
        Maps.filterValues(
            windows.get(),
            window ->
                !window.isEmpty() && lastGapMillis >= Math.floorDiv(window.fromMicros(), 1000));
    if (!affected.isEmpty()) {
      long fromMicros =
          affected.values().stream().mapToLong(Period::fromMicros).min().orElseThrow();
      List<Gap> stored = gaps.endingFrom(Math.floorDiv(fromMicros, 1000), this);
      covered.addAllGaps(ManifestGaps.of(stored, others, affected));
    }
    return covered.build();
  }

  /**
   * Whether logs have hours without a record in a question's window. Nothing is sought if the
   * oldest record shows already that they do not span it.
   *
   * @param read the times that it reads of each table
   */
  public CoveredSite.Silence silenceIn(Period window, Supplier<Map<Table, Period>> read)
      throws SQLException {
    return head.oldestRecord().filter(oldest -> oldest <= window.fromMicros() / 1000).isEmpty()
        ? CoveredSite.Silence.NONE_KNOWN
        : silentHours.of(this, Maps.transformValues(read.get(), window::intersect));
  }

  public Head head() {
    return head;
  }

  /**
   * Adds the equipment to this snapshot's database, unless that has been equipped since it was
   * opened. So all callers must bring the same. After a failure the database is opened anew.
   */
  public void equip(Equipment equipment) throws SQLException {
    database.equip(connection, equipment::addTo);
  }

  /**
   * Runs statements over this snapshot's rows, in one transaction.
   *
   * <p>DuckDB drops a filter that its statistics show to pass every row, when it prepares a
   * statement. Without a transaction it then runs the statement in a later one, and a batch that
   * was committed in between gets past the snapshot's condition. The transaction also fixes where
   * the rows lie.
   */
  public void read(Reading reading) throws SQLException {
    // Taken before the transaction begins, so none is missed whose rows that can still see.
    List<Tombstone> honoured = tombstones.upTo(head.withdrawalSequence());
    try (HeldRows.Loan logged = log.lendUpTo(head.sequence())) {
      database.read(
          party,
          connection,
          () -> reading.run(new TableReader(connection, head, honoured, logged)));
    }
  }

  /**
   * For what need not be exact: see {@link #read}. Its tables may lack the last batches. Lent from
   * a pool: do not close it, and leave no transaction or temporary table behind.
   */
  public Connection connection() {
    return connection;
  }

  /**
   * This snapshot's batches of log records after an earlier one, if all are still in memory. They
   * include any records that retention hides.
   */
  public Optional<List<HeldBatch>> batchesAfter(Table table, long sequence) {
    return latest.between(table, sequence, head.sequence());
  }

  /** The same snapshot with a connection of its own, for another thread. It must be closed too. */
  public Snapshot duplicate() throws StoreException {
    Snapshot duplicate = twin.open();
    duplicate.party = party;
    return duplicate;
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      release.run();
    }
  }
}
