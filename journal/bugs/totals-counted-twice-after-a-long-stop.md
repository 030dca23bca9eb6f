# Running totals counted twice after five hours down

**Fixed.** Wrong answer. An independent model tester of earlier leads found it, at 6c7137c4.

**How it showed.** A flow had 2,102,000 bytes for 1,102,000. Its first report after the start was counted rightly, and the second added the old total again.

**Cause.** `TotalsTable` forgot a flow four hours after its last report, by the site's clock, whether or not it could have heard another.
It also forgot between reading a flow's sum and writing the entry that went on from it.

**Fix.** Each entry names its exporter, and when it was heard. Silence counts only while that exporter is heard: a pause of over ten minutes moves all of its
flows' deadlines on. That covers a stopped peer, a cut link to one of several exporters, and a clock that jumps ahead. Forgetting comes after writing.

Keeping every flow until retention was rejected, since each batch would then search a week's flows.

**Test.** In `TotalsTableTest`, `noFlowIsForgottenWhileItsExporterIsNotHeard` and `theLastReleasesEntriesGoOnAfterALongStop`.

**Cost.** Two more columns, which a store gets when it is opened, and one more statement for each batch of totals. The flows that were open at the upgrade or at an exporter's
retirement stay until retention drops them. An exporter that is heard must still report each open flow every four hours, or say that it goes on.

**The attempt to break it.** An independent model tester of the fixes found that [totals still counted twice after the clock had gone back](totals-counted-twice-after-a-corrected-clock.md).
