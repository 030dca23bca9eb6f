# Running totals counted twice after the collector's clock was corrected

**Fixed.** Wrong answer. An independent model tester of the fixes found it. 6c7137c4 has it too, and [the fix for long stops](totals-counted-twice-after-a-long-stop.md) had left it.

**How it showed.** The clock was a day behind for one datagram, and a flow then had 3,000 bytes for 2,000. Likewise when it was a day ahead, and the peer was later down for five hours.

**Cause.** `TotalsTable` took an exporter's highest time for its latest hearing, which is wrong once the clock has gone back.

**Fix.** When the clock has gone back, the times of all that exporter's entries go back with it. So each flow keeps the wait that it had left.

**Test.** `TotalsTableTest.aClockThatIsCorrectedChangesNoFlowsWait`.

**Cost.** None.
