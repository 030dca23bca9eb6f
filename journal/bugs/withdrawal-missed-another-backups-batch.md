# Withdrawn lines came back with a backup that had them in another batch

**Fixed.** Wrong answer. An independent model tester of the operator's tools found it, at 045c16adf.

**How it showed.** Monday's backup was restored, a follower read 30 lines again, and their batch was withdrawn. Restoring Tuesday's backup brought them back.

**Cause.** A repeat found batches only by their number and chain.

**Fix.** It also takes each follower's batch whose lines are all barred. A stored row does not know its line, so the journal also has a digest of each withdrawn row.
A batch that has other lines too is emptied, and the rows that match no digest go into a new one.

**Test.** `RemovalHistoriesTest.aWithdrawalReachesItsLinesInAnotherBackupsBatch` and `andInABatchThatHasOtherLinesToo`.

**Cost.** A withdrawal reads its followers' rows once more, and the journal has 8 more bytes for each.

**Attempt to break it**, by an independent model tester of the fixes. The repeat also took batches of held copies, which it now spares: `aRepeatSparesTheHeldCopiesThatItsOriginalDid`.
