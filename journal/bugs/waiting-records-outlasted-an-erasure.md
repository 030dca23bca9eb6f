# Records that waited in a collector outlasted an erasure

**Fixed.** Wrong answer. Two independent model testers found it, at 6c7137c4.

**How it showed.** Flows came before their template, or their replies were kept back. Their address was erased, and they were stored afterwards.

**Cause.** An erasure reached only the store.

**Fix.** A collector's batch leaves out the records that are dated before an erasure of their address in this run.

**Test.** `RemovalHistoriesTest.anErasureReachesWhatWaitsInACollector`.

**Cost.** A flow that began before the erasure and is exported after it is left out too. A waiting record that a fast clock dated later is not, nor is a waiting running total.
