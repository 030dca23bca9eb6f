# An FTD's connection counted twice in two imports

**Fixed.** Wrong count, with no doubt. A model tester found it, in [the reading of an FTD's events](ftd-events-are-skipped.md).

**How it showed.** An FTD's teardowns were in one file, and its events for the same connections in another. Their import gave twice the bytes.

**Cause.** What had been reported was remembered by the source or the import, and not by the store.

**Fix.** `CiscoKinds` seeks a connection's other kind among the stored rows, on every path. A teardown's row has no packets, and an event's has some. Other sensors' rows have packets too, so the store notes which batches have which kind.
A running source reads rows only if another has stored the other kind for that time. What it finds is held.

**Not chosen.** A stored entry for each report. It would double what a firewall writes, and the teardowns that 0.4.0 stored would have none.

**Test.** `OtherFormatTest.anFtdsConnectionInTwoImportsCountsOnce` and `OpenFlowsTest.anFtdsConnectionThatComesByTwoSourcesCountsOnce`, whose six cases failed before. They replace a test of two parsers without a store, which could never have passed.

**Cost.** One small row for each batch of a Cisco firewall. A site that sends the two kinds by two sources gets held records, and their gap, until it sends just one. [Refusals still count twice](ftds-refusals-count-twice.md).

**Attempt to break it.** The first form skipped what it found. A model tester lost true records by that in five ways, with no gap: one teardown excused three later connections on the same ports, two named devices were not told apart, and any row without packets passed for a teardown. A skipped record also came back after an erasure, which knew nothing of it.
Matching more closely would have mended some of those. But nothing shows that two sources are one device, so such records are now held. `OtherFormatTest.noLaterConnectionWithTheSamePortsIsLost` shows it, and the first test now demands the hold where it had demanded none.
An event near another sensor's row of no packets is held needlessly, since it cannot be told from a teardown that 0.4.0 stored.
The same tester's 60,000 events of one pair of ports took minutes, since each was compared with all the others. The store now returns only rows of the other kind.

For a further model tester all five cases were held with a gap, and an erasure removed the held record.
