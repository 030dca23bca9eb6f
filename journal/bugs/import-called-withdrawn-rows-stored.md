# An import called withdrawn rows "already stored"

**Fixed.** Lost data. An independent model tester of the operator's tools found it, at 6c7137c4.

**How it showed.** The first batch of an import of 0.1.0 was withdrawn. Importing the file again stored nothing, and succeeded.

**Cause.** The last batch's bookmark still counted all the rows.

**Fix.** An import goes on from before the first withdrawn batch. If later batches stand, it holds the rest as `before_upgrade`, and fails.

**Test.** `UpgradedFilesTest.theRowsOfAWithdrawnFirstBatchDoNotPassForStored`.

**Cost.** The held records include the later batches' rows, so the operator must withdraw those before storing them.
