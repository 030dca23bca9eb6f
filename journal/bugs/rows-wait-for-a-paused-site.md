# A cell's rows no longer set out while it waits for a paused site

**Open.** Owed answer. It came with [the witnesses' quorum](older-disk-counted-without-its-batches.md).

**How it showed.** A test that had always passed failed, after an unrelated change had shifted the simulator's random draws. The answer was right and in time.

**Cause.** An aggregator seals what it has when no contribution has come for half as long as they took so far. Contributions now wait for their
notes, so they take longer, and so does that pause. In the failing run the last one came after 410 ms, and the paused site was suspected before the pause was over.

**Fix.** None was tried. Waiting longer for [a site that has missed one probe](missed-probe-cost-a-running-site.md) should mend this too.

**Test.** `LostAggregatorTest.rowsTravelWhileOneCellStillWaitsForAStalledSite` is unchanged, and is now expected to fail. Its outcome depends on the draws.
A new test beside it shows that the rows still travel while a cell waits for a site whose engine hangs.

**Cost.** The delay is itself a cost of the quorum, which is kept because the bug that it fixed lost data.

**Still open.** If a site is paused during a question, its cell may send no rows until it has given up on that site. The answer then comes a fraction of a second later than it could.
