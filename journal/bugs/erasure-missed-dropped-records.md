# An erasure did not keep out the records that had been dropped before it

**Fixed.** Wrong answer. An independent model tester of the operator's tools found it.

**How it showed.** The limit on size dropped the oldest logs, and then an address was erased. An import, or a follower after a lost disk, stored 2,092 of its dropped records. Retention by age had the same effect after a lost disk.

**Cause.** An erasure bars the rows that it finds, and those were gone.

**Fix.** It also has every record of the address held as `possibly_erased` that is dated before the site's cut. Nothing tells whether the site ever had such a record, so it is not left out.

**Test.** `RemovalHistoriesTest.anErasureReachesWhatHadBeenDroppedBeforeIt`.

**Cost.** The address's records of that age which the site never had are held too, as is its imported raw sFlow. A dropped record that another zone dates after the cut counts as a new one.
