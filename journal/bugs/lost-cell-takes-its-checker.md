# A lost cell takes its checker with it, so rows that had left it do not count

**Open.** Lost coverage. It came with [the checking of steps](../checking-steps.md). A model reviewer found that its test had been eased to fit. The sites are named as missing, and no row is wrong.

**How it shows.** All the sites of a cell lose power just after its rows have reached the reducers. That used to cost nothing. In a simulated pact of 100 it now costs the cell's 12 or 13 sites in 2 of 14 runs, and in every run if the checker needs 300 ms.

**Cause.** A seal counts only once it is confirmed. Its checker is a cell-mate, and only the cell has the seal's inputs.

**What was tried.** Nothing was built. A seal that nobody has checked cannot count, since an honest aggregator and a lying one then look alike. So its inputs would have to leave the cell with it, for a checker in another.
That one would read the single sites' rows of a cell that is not its own, and [the bound on collusion](../bounding-an-accomplice.md) forbids it. At 3,000 sites a peer may send another cell 1.4 MB an hour for one asker, and a cell's contributions to one mean question are 2.5 MB. Holding the blocks back until the verdict would pass the test, and cover no site more.

**Test.** `LostAggregatorTest.aCellThatIsLostOnceItsRowsAreOutCostsNothing` is expected to fail. `aCellThatIsLostBeforeItsCheckCostsJustItsOwnSites` demands that a seal without a verdict does not count, so a fix must make it strike the checker too.
