# A batch was committed without its rows while questions filled the store's memory

**Fixed.** Lost data. It was S1 in the review of f9e5d496.

**How it showed.** Under heavy questions a batch got a 507. Its repeat under the same key got a receipt, and the store had none of its rows.

**Cause.** A commit in DuckDB adds a table's rows, and then allocates the record by which it could take them back. If that allocation fails,
the rows stay in memory. The store then closed the database, and closing made a checkpoint, which wrote the half transaction to the file.

**Fix.** DuckDB's checkpoint at closing is off. The store makes its own, and never after a failure. A failed commit stops every reading at
once. That covers the commits of batches, sources, compaction and retention, which all go through `Database.commit`. Work that fails runs
once more on the reopened database before any reader is let in, so questions cannot starve a batch or retention. A step of compaction is
instead tried again a minute later. Each opening deletes rows that have no line in the ledger, and compares the latest batches with their
lines (`LedgerCheck`). A store that the old release has harmed so is `recovering` until `muster site accept-loss`.

**Test.** `LackOfMemoryTest.aCommitThatFailsHalfwayLeavesNothingOfItself` tears a commit on purpose, and fails without the fix. See also
`aBatchThatLacksMemoryIsStoredOnceAllTheSame` and `DamagedStoreTest.aBatchWithoutItsRowsIsALossUntilThatIsAccepted`.

**Cost.** Reasoned. When a batch lacks memory, every question that is reading the store at that site fails, light ones too, as it did
before. An opening reads one column of the rows in no segment, and of up to five million others. Older batches are not compared.

**Attempt to break it.** A harness wrote keyed batches of 3 to 130,000 rows beside compaction, retention and a reader that
compared every batch, with 64 MB and two questions that always ran out of memory. In 2,500 batches, 216 reopenings and 18 kills,
none was refused, lost or doubled, and no opening reported a false loss.
