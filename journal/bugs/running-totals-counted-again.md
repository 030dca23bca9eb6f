# A restart counted every long NetFlow or IPFIX flow again in full

**Partly fixed.** Wrong answer. It was K4, and part of S15, in the review of f9e5d496.

**How it showed.** Totals of 1.0, 1.1 and 1.2 MB, with a restart before the last, were stored as 2.3 MB. A flood of other
flows did the same.

**Cause.** The last totals were only in a bounded cache, and a flow that was not in it counted as new.

**Fix.** The collector saves the totals when it stops in good order, and erases them when it starts, so that none is ever
stale. After a crash, the first report of a flow that began earlier, by the exporter's own clock, only says where to count
from, and is counted as `ambiguous`. So is the next report of a flow that was pushed out, which a Bloom filter remembers.
A report that comes out of order adds nothing.

**Test.** `NetflowDecoderTest.runningTotalsGoOnAfterAnOrderlyStop`,
`afterACrashAnOlderFlowsFirstTotalIsReportedAndNotCounted`, `aFlowThatAFloodPushedOutIsNotCountedAgain` and
`aTotalThatComesOutOfOrderAddsNothing`, which fail without the fix.

**Cost.** Reasoned: after a crash, or the upgrade, one report is lost for each flow that was open at an exporter which
sends only totals. The saved totals take up to 4 MB, and the filter 2 MB of memory in a flood.

**Still open.** An import does not know the running totals of earlier imports. A long flow that only has such totals, in
NetFlow files that are imported by separate commands, is counted again in each.
