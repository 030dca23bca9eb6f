# After a restore, a running total brought an erased address's bytes back

**Fixed.** Wrong answer. An independent model tester of the operator's tools found it, at 045c16adf.

**How it showed.** A flow had reached a megabyte when its address was erased. After a restore, its next report was stored whole.

**Cause.** The totals went back with the store, and collectors knew only of this run's erasures.

**Fix.** They learn of all the journal's erasures at the start.

**Test.** `RemovalHistoriesTest.anErasureReachesACollectorAfterARestore`.

**Cost.** That report's new bytes are left out with the erased ones.

**Attempt to break it**, by an independent model tester of the fixes. If the clock had ever been ahead, collectors dropped the address's records until that date. They now go by the clock of the erasure: `WithdrawalTest.aClockThatWasAheadDoesNotExtendAnErasure`.
