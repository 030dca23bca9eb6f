# The copy of a torn log kept erased rows

**Fixed.** Security. An independent model tester of the operator's tools found it.

**How it showed.** A peer was killed amid a commit, and an address was then erased. After 320 s the database was clean, but all 2,300 rows could be read in `logs.duckdb.wal.torn`.

**Cause.** [Cutting a torn log](torn-log-stopped-the-peer.md) left a copy of the whole. Nothing read it, and neither erasure nor retention knew of it.

**Fix.** No copy is made, and opening the store deletes one that an earlier release left. Having the purge delete it would have missed retention, and erasures that are over.

**Test.** `DamagedStoreTest.noCopyOfATornLogKeepsItsRows`. `TornLogIT` took the copy as its proof that the log was cut, and now takes the peer's warning.

**Cost.** If damage takes confirmed batches, the site still reports the loss, but their bytes are no longer kept for an expert to pick through.

**Independent attempt.** A model tester repeated the kill, and saw the upgrade delete a planted copy. That reader found `TornLogIT` as strict as before.
