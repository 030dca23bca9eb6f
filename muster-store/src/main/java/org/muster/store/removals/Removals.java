package org.muster.store.removals;

import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import org.muster.store.batches.Withdrawal;
import org.muster.store.database.Sql;
import org.muster.store.errors.StoreException;
import org.muster.store.ledger.Receipt;
import org.muster.store.quarantine.HeldArea.Filter;
import org.muster.store.quarantine.ReleasedRecords;
import org.muster.store.writing.Transaction;
import org.muster.store.writing.WithdrawalMessages.SavedWithdrawal;

/** The ways in which a transaction takes rows back, and tells the journal of withdrawals. */
public final class Removals {
  private final Transaction transaction;

  public Removals(Transaction transaction) {
    this.transaction = transaction;
  }

  static SavedWithdrawal.Builder newEntry() {
    return SavedWithdrawal.newBuilder().setId(UUID.randomUUID().getLeastSignificantBits());
  }

  /**
   * Adds a batch that takes back rows of earlier transactions, and after it the cut lines that
   * those had outgrown.
   */
  public Receipt withdraw(Withdrawal withdrawal) throws SQLException, StoreException {
    Withdrawing withdrawing = new Withdrawing(transaction);
    Receipt receipt = transaction.add(withdrawing.run(withdrawal));
    // The limit on size looks after a restored store by itself.
    if (!(withdrawal instanceof Withdrawal.Before)) {
      transaction.journal(withdrawing.saved());
    }
    new CutLines(transaction).restore();
    return receipt;
  }

  /** Withdraws batches whose records this transaction stores with other values. */
  Receipt replace(Collection<Long> batches) throws SQLException, StoreException {
    Withdrawing withdrawing = new Withdrawing(transaction);
    Receipt receipt = transaction.add(withdrawing.replace(batches));
    transaction.journal(withdrawing.saved());
    return receipt;
  }

  /** A restored backup must not repeat this, since it lacks the longer line. */
  void outgrow(long batch) throws SQLException {
    transaction.add(new Withdrawing(transaction).outgrow(batch));
  }

  void empty(long batch, List<Long> withdrawnLines) throws SQLException {
    transaction.add(new Withdrawing(transaction).empty(batch, withdrawnLines));
  }

  /** Carries out a withdrawal that another copy of this store has made. */
  public void repeat(SavedWithdrawal saved) throws SQLException, StoreException {
    if (saved.getDroppedCount() > 0) {
      transaction.settleHeld(Filter.marked(saved.getDroppedList()), false);
      transaction.uphold(saved);
      return;
    }
    WithdrawnRows found = StretchRows.addedTo(saved, transaction);
    new Withdrawing(transaction).repeat(saved, found.wholeBatches()).ifPresent(transaction::add);
    found.takeFromMixedBatches();
    if (saved.getReplaced()) {
      new CutLines(transaction).forgetReplaced();
    } else {
      new CutLines(transaction).restore();
    }
    transaction.uphold(saved);
  }

  /** Tells the journal of held records that the operator is about to drop. */
  public void journalDropOf(Filter held) throws SQLException, StoreException {
    String marks = "SELECT %s FROM held WHERE %s".formatted(ReleasedRecords.MARK, held.condition());
    transaction.journal(
        newEntry()
            .addAllDropped(
                Sql.list(
                    transaction.connection(),
                    marks,
                    row -> row.getLong(1),
                    held.parameters().toArray()))
            .addBars(WithdrawnLines.barOfHeld(transaction.connection(), held))
            .build());
  }
}
