# An FTD's connection counted twice in two imports

**Fixed.** Wrong count, with no doubt. A model tester found it, in [the reading of an FTD's events](ftd-events-are-skipped.md).

**How it showed.** An FTD's teardowns were in one file, and its events for the same connections in another. Their import gave twice the bytes.

**Cause.** What had been reported was remembered by the source or the import, and not by the store.

**Fix.** `CiscoKinds` seeks a connection's other kind among the stored rows, on every path. A teardown's row has no packets, and an event's has some. Other sensors' rows have packets too, so the store notes which batches have which kind.
A running source reads rows only if another has stored the other kind for that time. An import's skipped record gets no hash as an original, so it counts once the first import is undone.

**Not chosen.** A stored entry for each report. It would double what a firewall writes, and the teardowns that 0.4.0 stored would have none.

**Test.** `OtherFormatTest.anFtdsConnectionInTwoImportsCountsOnce` and `OpenFlowsTest.anFtdsConnectionThatComesByTwoSourcesCountsOnce`, whose six cases failed before. They replace a test of two parsers without a store, which could never have passed.

**Cost.** One small row for each batch of a Cisco firewall. A connection that passes an ASA and an FTD with the same addresses counts once, if one sends teardowns and the other events. [Refusals still count twice](ftds-refusals-count-twice.md).
