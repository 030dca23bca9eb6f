# A false test of a site's name dropped the scan's window

**Fixed.** Speed. It came with [deciding such tests once](../between-passes.md), and was never released.

**How it showed.** A model developer compared two builds on a new seed, and three later passes had read different snapshots. Both builds' rows were right for their snapshot.

**Cause.** `site = 'other' AND ts >= …` was folded to `false` as a whole. The scan then had no window, and asked the copy in memory for all of time. The benchmark's young store loaded that, which moved the copy on at another moment. A site with older logs would have read its store.

**Fix.** Each conjunct is folded by itself, so the window stays beside a false one.

**Test.** `BetweenPassesTest.aTestOfAnotherSitesNameLeavesTheScanInMemory`, whose store has an old row. The two builds then agreed in every pass.

**Cost.** None.
