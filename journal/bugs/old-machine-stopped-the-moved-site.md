# A moved site's old machine stopped the real one

**Fixed.** Lost data. An independent model tester of the operator's tools found it, at 045c16adf.

**How it showed.** The move was signed, and then the files were copied. When the old machine booted, the new one exited, though it alone had the latest batches.

**Cause.** [The fix for drills](restore-drill-stopped-the-real-site.md) makes a copy yield to its original, and both machines had the move. So that fix caused this.

**Fix.** The count of copies starts again at each move. Machines that both start its files are ranked by their logs and neighbours.

**Test.** `RecoveryTest.theFilesOfAMoveAreNoCopyButTheirBackupIs`.

**Cost.** A backup from between a move and the next start is not known to be a copy.

**Attempt to break it**, by an independent model tester of the fixes. It still showed if the move came with the upgrade, since 0.2.0 saved no placement. Any move now counts as new to such a state.
