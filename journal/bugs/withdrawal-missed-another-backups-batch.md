# Withdrawn lines came back with a backup that had them in another batch

**Partly fixed.** Wrong answer. An independent model tester of the operator's tools found it, at 045c16adf.

**How it showed.** Monday's backup was restored, a follower read 30 lines again, and their batch was withdrawn. Restoring Tuesday's backup brought them back.

**Cause.** A repeat found batches only by their number and chain.

**Fix.** It also takes each follower's batch whose lines are all barred. A batch that has other lines too stays whole, since a stored row does not know its line.

**Test.** `RemovalHistoriesTest.aWithdrawalReachesItsLinesInAnotherBackupsBatch`. `andInABatchThatHasOtherLinesToo` is expected to fail.

**Cost.** Each repeated withdrawal scans the lines' hashes once.

**Attempt to break it**, by an independent model tester of the fixes. The repeat also took batches of held copies, which it now spares: `aRepeatSparesTheHeldCopiesThatItsOriginalDid`.
