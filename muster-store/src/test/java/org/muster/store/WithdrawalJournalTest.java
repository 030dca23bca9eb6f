package org.muster.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.muster.store.SampleRows.count;
import static org.muster.store.SampleRows.flows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.plan.Table;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.store.batches.Withdrawal;
import org.muster.store.database.Database;
import org.muster.store.removals.JournalFile;
import org.muster.store.removals.Removals;
import org.muster.store.writing.WithdrawalMessages.SavedWithdrawal;
import org.muster.store.writing.WithdrawalMessages.SavedWithdrawals;

class WithdrawalJournalTest {
  private static final IpAddress ERASED = IpAddress.parse("198.51.100.7");

  @TempDir Path folder;
  private Path file;
  private SiteStore store;

  @BeforeEach
  void open() throws IOException {
    file = folder.resolve("withdrawals");
    store = SiteStore.open(folder.resolve("logs"), "site");
    store.withdrawals().open(file);
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void anErasureWhoseCommitFailsAfterItHasReachedTheDiskIsInForce() throws Exception {
    store.append(flows(0, 3));
    store.transact(
        null,
        transaction -> {
          new Removals(transaction).withdraw(Withdrawal.ofAddress(ERASED));
          // The store's own commit then finds no transaction, and fails.
          Database.execute(transaction.connection(), "COMMIT");
        });

    assertThat(store.head().sequence()).isEqualTo(2);
    assertThat(store.recentErasures().include(flowOf(ERASED))).isTrue();
  }

  @Test
  void anErasureReachesTheAddressInItsOtherForm() throws Exception {
    HostErasure.of(ERASED, store);

    assertThat(store.recentErasures().include(flowOf(ERASED.otherForm().orElseThrow()))).isTrue();
  }

  @Test
  void noFlippedBitChangesAnEntry() throws Exception {
    store.append(flows(0, 3));
    store.withdraw(Withdrawal.ofAddress(ERASED));
    store.withdraw(Withdrawal.ofBatches(List.of(1L)));
    List<SavedWithdrawal> sound = entries();
    byte[] bytes = Files.readAllBytes(file);

    for (int bit = 0; bit < 8 * bytes.length; bit++) {
      byte[] flipped = bytes.clone();
      flipped[bit / 8] ^= (byte) (1 << bit % 8);
      Files.write(file, flipped);
      try {
        assertThat(entries()).as("bit %d", bit).isEqualTo(sound);
      } catch (IOException noticed) {
        assertThat(noticed).hasMessageContaining("is damaged");
      }
    }
  }

  @Test
  void aDamagedJournalRepeatsNothing() throws Exception {
    store.withdraw(Withdrawal.ofBatches(List.of(store.append(flows(0, 3)).sequence())));
    store.withdraw(Withdrawal.ofAddress(ERASED));
    var saved = SavedWithdrawals.parseFrom(Files.readAllBytes(file)).toBuilder();
    saved.getWithdrawalsBuilder(1).setAtMillis(1);
    Files.write(file, saved.build().toByteArray());

    try (SiteStore restored = SiteStore.open(folder.resolve("restored"), "site")) {
      restored.append(flows(0, 3));
      assertThatThrownBy(() -> restored.withdrawals().open(file)).hasMessageContaining("damaged");
      assertThat(count(restored, Table.FLOWS)).isEqualTo(3);
    }
  }

  @Test
  void aDamagedNoteOfPendingEntriesCutsNothing() throws Exception {
    store.withdraw(Withdrawal.ofAddress(ERASED));
    byte[] whole = Files.readAllBytes(file);
    byte[] note = new byte[12];
    note[7] = 3;
    Files.write(folder.resolve("withdrawals.pending"), note);

    close();
    open();

    assertThat(file).hasBinaryContent(whole);
  }

  @Test
  void anEarlierReleasesEntriesGetChecksumsAtTheStart() throws Exception {
    store.withdraw(Withdrawal.ofAddress(ERASED));
    byte[] whole = Files.readAllBytes(file);
    var saved = SavedWithdrawals.parseFrom(whole).toBuilder();
    saved.getWithdrawalsBuilder(0).clearChecksum();
    Files.write(file, saved.build().toByteArray());

    close();
    open();

    assertThat(file).hasBinaryContent(whole);
    assertThat(store.recentErasures().include(flowOf(ERASED))).isTrue();
  }

  private List<SavedWithdrawal> entries() throws IOException {
    List<SavedWithdrawal> entries = new ArrayList<>();
    new JournalFile(file).forEach(entries::add);
    return entries;
  }

  private static Flow flowOf(IpAddress address) {
    return new Flow(1, 5, address, address, null, null, 1, 1, 1, null);
  }
}
