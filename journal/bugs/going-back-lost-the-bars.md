# Going back to 0.2.0 and upgrading again let removed rows return

**Fixed.** Wrong answer. An independent model tester of the operator's tools found it, at 1c9cc3873.

**How it showed.** An address was erased, and the site went back to 0.2.0 by a backup. After a second upgrade, an import brought all 30 rows back.

**Cause.** 0.2.0 repeated the erasure and noted its ID, without its bars. The next start took it for done.

**Fix.** Each start adds the bars that a store lacks, whichever release made the removal.

**Test.** `RemovalHistoriesTest.aRemovalThatTheLastReleaseRepeatedGetsItsBarsAgain`.

**Cost.** One statement at the start of a site that has removals.
