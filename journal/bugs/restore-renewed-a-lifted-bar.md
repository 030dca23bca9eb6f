# A restore renewed a blocklist's lifted bar, and kept a stale list in force

**Fixed.** Wrong answer. An independent model tester of the operator's tools found it.

**How it showed.** A list was withdrawn, and came back rightly after another. After a restore, the backup's list stayed in force, though the file had the newer one.

**Cause.** Only a later line of the ledger [ended the bar](withdrawn-list-never-loaded-again.md), and the restore lost that.

**Fix.** The source's first other list adds an entry to the journal, which lifts its bars. The entry has no ID, so witnesses do not count it as a withdrawal.

**Test.** `RemovalHistoriesTest.aBlocklistsBarStaysLiftedAfterARestore`.

**Cost.** That one list is refused while the journal cannot be written.

**Checked.** An independent model tester found it right through three withdrawals and three restores.
