package org.muster.store.writing;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import java.io.Closeable;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.muster.core.plan.Table;
import org.muster.core.schema.Schema;
import org.muster.store.batches.Bookmark;
import org.muster.store.batches.LoggedCommit;
import org.muster.store.batches.RequestKey;
import org.muster.store.database.Database;
import org.muster.store.errors.KeyReusedException;
import org.muster.store.errors.StoreException;
import org.muster.store.files.RecordFile;
import org.muster.store.files.StoreFolder;
import org.muster.store.ledger.Ledger;
import org.muster.store.ledger.Receipt;
import org.muster.store.reading.Head;
import org.muster.store.reading.HeldBatch;
import org.muster.store.reading.HeldRows;
import org.muster.store.segments.StoredTables;

/**
 * A store's last batches, which the database does not have yet. Each is on disk as a record of one
 * file, and in memory for readers. They only add log records, and the next transaction of the
 * database takes them all with it. See journal/batch-log.md.
 *
 * <p>While a loss is marked, the file is left as it is, and new batches pass it by. It may have the
 * only copy of batches that follow the lost ones, and those count again if the rest is put back.
 *
 * <p>Any thread may call {@link #lendUpTo}. All else happens in the writer's turn.
 */
public final class BatchLog implements Closeable {
  /** Two megabytes of the heap. A statement that reads them takes about a millisecond more. */
  private static final long MOST_VALUES = 1 << 18;

  private static final long MOST_FILE_BYTES = 2 << 20;

  private final StoreFolder folder;
  private final Database database;
  private final Ledger ledger;
  private final HeldRows heldRows;
  private final KnownPositions positions;
  private RecordFile file;

  private final List<SmallCommit> commits = new ArrayList<>();
  private final Map<UUID, Ledger.Entry> byKey = new HashMap<>();
  private volatile ImmutableList<HeldBatch> batches = ImmutableList.of();
  private long weight;
  private boolean hasBegun;

  public BatchLog(StoreFolder folder, Database database, Ledger ledger)
      throws SQLException, IOException {
    this.folder = folder;
    this.database = database;
    this.ledger = ledger;
    positions = new KnownPositions(ledger);
    heldRows = new HeldRows(database.writer());
    file = new RecordFile(folder.batchLog());
  }

  /**
   * Takes up the records that follow the database's last batch, and returns the head after them. A
   * sound record beyond those shows that one before it is damaged, which is marked as a loss.
   */
  public Head recover(Head stored) throws IOException {
    Head head = stored;
    long furthest = 0;
    for (RecordFile.Found found : file.read()) {
      LoggedCommit commit = LoggedCommit.parseFrom(found.content());
      furthest = Math.max(furthest, commit.getEarlierSequence());
      if (commit.getEarlierSequence() == head.sequence()
          && commit.getEarlierChain().equals(head.chain())) {
        keep(SmallCommit.decode(commit, head));
        head = commits.getLast().head();
        file.continueAt(found.end());
      }
    }
    if (furthest > head.sequence()) {
      folder.markLoss();
    }
    return head;
  }

  /** Whether one of its batches made a snapshot with these rows. */
  public boolean holds(Head head) {
    return commits.stream().anyMatch(commit -> commit.head().chain().equals(head.chain()));
  }

  /** As {@link Ledger#receiptFor}, for these batches. It needs no room on the disk. */
  public Optional<Receipt> receiptFor(RequestKey key) throws KeyReusedException {
    Ledger.Entry entry = byKey.get(key.keyHash());
    if (entry == null) {
      return Optional.empty();
    }
    if (!Objects.equals(entry.requestHash(), key.requestHash())) {
      throw KeyReusedException.of(entry.lines().getLast().head().sequence());
    }
    return entry.lines().stream().map(Ledger.Line::receipt).reduce(Receipt::and);
  }

  /**
   * Its batches up to that one. A transaction that begins afterwards finds all the earlier ones in
   * the database.
   */
  public HeldRows.Loan lendUpTo(long sequence) {
    ImmutableList<HeldBatch> all = batches;
    long count = all.isEmpty() ? 0 : sequence + 1 - all.getFirst().sequence();
    return heldRows.lend(all.subList(0, Math.clamp(count, 0, all.size())));
  }

  boolean hasRoomFor(long values) {
    return weight + values <= MOST_VALUES && file.end() < MOST_FILE_BYTES && !folder.isLossMarked();
  }

  /** Memory still has the batches of a file that was changed or deleted under the store. */
  public void replaceIfTouched() throws SQLException, IOException {
    if (!file.isUntouched()) {
      database.prepareToWrite();
      moveToDatabase();
      RecordFile former = file;
      file = new RecordFile(folder.batchLog());
      former.close();
      trim();
    }
  }

  void append(SmallCommit commit, Head before) throws StoreException {
    try {
      file.append(commit.encode(before).toByteString());
    } catch (IOException e) {
      throw new StoreException(
          "Cannot write %s (%s): check its disk.".formatted(folder.batchLog(), e.getMessage()), e);
    }
    keep(commit);
  }

  private void keep(SmallCommit commit) {
    commits.add(commit);
    positions.log(commit.entry());
    if (commit.entry().keyHash() != null) {
      byKey.put(commit.entry().keyHash(), commit.entry());
    }
    batches = ImmutableList.<HeldBatch>builder().addAll(batches).addAll(commit.batches()).build();
    for (HeldBatch batch : commit.batches()) {
      weight += batch.weight();
    }
  }

  /** Begins a transaction of the database that has these batches. */
  void begin() throws SQLException {
    database.prepareToWrite();
    database.execute("BEGIN");
    hasBegun = true;
    insert(batches);
    addLines();
  }

  /** Commits what {@link #begin} has begun. */
  void commit() throws SQLException {
    hasBegun = false;
    database.commit(database.writer());
    commits.clear();
    byKey.clear();
    positions.forget();
    batches = ImmutableList.of();
    weight = 0;
    file.continueAt(0);
  }

  void rollBack() throws SQLException {
    hasBegun = false;
    database.execute("ROLLBACK");
  }

  /** Adds rows to the database's open transaction. */
  void insert(List<HeldBatch> parts) throws SQLException {
    try (HeldRows.Loan loan = heldRows.lend(parts)) {
      for (Table table : StoredTables.STORED) {
        if (parts.stream().anyMatch(part -> part.table() == table && part.rows() > 0)) {
          database.execute(
              "INSERT INTO " + Schema.name(table) + " BY NAME FROM " + loan.rowsOf(table));
        }
      }
    }
  }

  private void addLines() throws SQLException {
    if (!commits.isEmpty()) {
      ledger.add(Lists.transform(commits, SmallCommit::entry));
    }
  }

  public void moveToDatabase() throws SQLException {
    if (!commits.isEmpty()) {
      begin();
      commit();
    }
  }

  /** The same, and empties the file. While a loss is marked, that is left to its acceptance. */
  public void trim() throws SQLException, IOException {
    moveToDatabase();
    if (!folder.isLossMarked()) {
      file.cutAtEnd();
    }
  }

  /** Gives up the batches that follow lost ones. Only the operator's acceptance may do that. */
  public void giveUpTheRest() throws SQLException, IOException {
    moveToDatabase();
    file.cutAtEnd();
  }

  /** As {@link Ledger#positions}, with these batches. */
  public Map<String, String> positions(Collection<String> sources)
      throws SQLException, IOException {
    return hasBegun || sources.stream().anyMatch(name -> name.startsWith(Bookmark.INTACT))
        ? withLinesInLedger(() -> ledger.positions(sources))
        : positions.of(sources);
  }

  /** Statements that only read. */
  public interface Lookup<T> {
    T run() throws SQLException, IOException;
  }

  /** Runs them while the ledger lists these batches too. That needs no room on the disk. */
  public <T> T withLinesInLedger(Lookup<T> lookup) throws SQLException, IOException {
    if (commits.isEmpty() || hasBegun) {
      return lookup.run();
    }
    database.execute("BEGIN");
    try {
      addLines();
      return lookup.run();
    } finally {
      database.execute("ROLLBACK");
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
