# A lost cell takes its checker with it, so rows that had left it do not count

**Open.** Lost coverage. It came with [the checking of steps](../checking-steps.md). A model reviewer found that its test had been eased to fit. The sites are named as missing, and no row is wrong.

**How it shows.** All the sites of a cell lose power just after its rows have reached the reducers. That used to cost nothing. In a simulated pact of 100 it now costs the cell's 12 or 13 sites in 2 of 14 runs, and in every run if the checker needs 300 ms.

**Cause.** A seal counts only once it is confirmed. Its checker is a cell-mate, and only the cell has the seal's inputs.

**What was tried.** Nothing yet. A checker in another cell would outlive it, but would read the single sites' rows of a cell that is not its own. Holding the blocks back until the verdict would pass the test, and cover no site more.

**Test.** `LostAggregatorTest.aCellThatIsLostOnceItsRowsAreOutCostsNothing` is expected to fail. `aCellThatIsLostBeforeItsCheckCostsJustItsOwnSites` demands that a seal without a verdict does not count, so a fix must make it strike the checker too.
