# A withdrawn batch from before the upgrade was back after a restart

**Fixed.** Wrong answer. An independent model tester of the operator's tools found it, at 6c7137c4.

**How it showed.** The last batch that 0.1.0 had stored of a followed file was withdrawn. A restart stored its 30 rows again.

**Cause.** A withdrawal cleared that release's bookmarks, so that an old import could be run again. Followers used the same ones.

**Fix.** The bookmarks stay. An import asks for the last one before any withdrawn batch.

**Test.** `UpgradedFilesTest.aFollowersOldBatchStaysWithdrawn`.

**Cost.** One more statement for each imported file.
