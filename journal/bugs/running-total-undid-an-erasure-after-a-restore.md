# After a restore, a running total brought an erased address's bytes back

**Fixed.** Wrong answer. An independent model tester of the operator's tools found it, at 045c16adf.

**How it showed.** A flow had reached a megabyte when its address was erased. After a restore, its next report was stored whole.

**Cause.** The totals went back with the store, and collectors knew only of this run's erasures.

**Fix.** They learn of all the journal's erasures at the start. The first report of a flow that began before one is held.
The first version of this fix missed that totals take another path, and its test sent none. A tester who ran the original script found that.

**Test.** `RunningTotalsTest.aFirstReportThatMayHaveErasedBytesIsHeld` and `RemovalHistoriesTest.anErasureReachesACollectorAfterARestore`.

**Cost.** That report's new bytes are held with the erased ones, since the journal has no totals. The tester's script wants them stored.

**Attempt to break it**, by an independent model tester of the fixes. If the clock had ever been ahead, collectors dropped the address's records until that date. They now go by the clock of the erasure: `WithdrawalTest.aClockThatWasAheadDoesNotExtendAnErasure`.
