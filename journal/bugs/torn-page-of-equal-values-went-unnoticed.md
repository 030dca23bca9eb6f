# A torn batch was kept, with zeros for its values, if the lost page held one value throughout

**Fixed.** Wrong answer. It was found by a developer, while writing `TornLogIT`.

**How it showed.** The last batch had 2,000 rows with one timestamp. A page of the write-ahead log in that column was zeroed, as [a power cut can do](torn-log-stopped-the-peer.md). The peer started,
reported no damage, and counted the whole batch, with 512 of its rows dated 1970-01-01. The same could befall a confirmed batch on a failing disk, or old rows that compaction was moving.

**Cause.** DuckDB's checksum combines an entry's 8-byte words by XOR, so an even number of equal words cancels out, just as zeros do. The store checked only the number of each batch's rows.

**Fix.** `LogChecksums` keeps a CRC-32C of each transaction's bytes in `logs/log-checksums`, and a commit counts only once that is synced. Before DuckDB replays the log, the store cuts it at the first transaction that
fails its checksum or has none. If that drops a confirmed batch, the site reports the loss. Backups hold the file too. A digest of the rows in the ledger would have saved a sync, but would have covered batches alone.
A log without valid checksums, such as one of an earlier release, is replayed on DuckDB's word as before, so that damage to the small file costs no batch. The blocks of the database file itself still have only DuckDB's checksums.
They are synced before anything refers to them, so a power cut cannot tear them.

**Test.** `DamagedStoreTest.soIsOneWhoseLostPageHeldEqualValues`, `suchAPageInAConfirmedBatchIsALoss` and `suchAPageInAMoveOfRowsCostsNothing`, which fail without the fix, and `aSoundLogOutlastsItsChecksums`.

**Cost.** Reasoned: each commit reads back what it wrote, and syncs a second file, so a small batch waits for the disk twice. A start reads the log once more. A peer that has no file descriptor left now refuses batches with a 507, probably because of that reading. A batch that was written but not confirmed when its peer was killed is now dropped, and its sender must repeat it, as it always had to.

**Attempt to break it**, by an independent tester, on 57565583. A site of f9e5d496 was killed and upgraded, and then went through 24 more rounds of kills, power
cuts and full disks under three senders, with every batch checked by its own mark. No confirmed batch was lost or changed, the peer started on a full disk, and
two backups taken under load restored whole. No page was zeroed by hand.
