# An erasure on a full disk let the address back

**Fixed.** Broken promise. A model reviewer suspected it, and an independent model tester showed it at 4152a8b68.

**How it showed.** With 150 kB free, an erasure got a 200 though its checkpoint had failed. A collector then stored an earlier flow of that address.

**Cause.** The retry found the first commit on the disk, and returned before the line that told the collectors. What removals leave in memory had three owners, each updated in its own places.

**Fix.** `WithdrawalJournal` owns all of it. One function, `takeEffect`, derives it from a committed entry, and the database is asked which entries those are. It runs after a commit, after every reopening, and at a start. Collectors now also keep out the address's other form, and records that are read again once their zone or options are known.

A start read the whole file five times. It now reads it once, and again only if it has something to repeat or convert.

**Test.** `WithdrawalJournalTest.anErasureWhoseCommitFailsAfterItHasReachedTheDiskIsInForce` and `anErasureReachesTheAddressInItsOtherForm`.

**Cost.** None.
