# A waiver of lost withdrawals covered a backup that turned up later

**Fixed.** Wrong answer. An independent model tester of the operator's tools found it.

**How it showed.** A site lost its machine, started empty, and needed `accept-loss --withdrawals-too`. A backup that was restored later brought withdrawn rows back, with no `withdrawals_lost`.

**Cause.** After the acceptance, the site's notes had only the empty store's digest of withdrawals.

**Fix.** A disk keeps each digest that it has found missing, and its notes carry them. Any other disk with logs that lacks one is `recovering`, and needs a waiver of its own. An empty disk inherits the waiver.

**Test.** `RecoveryTest.aWaiverDoesNotCoverABackupThatTurnsUpLater`, and the three after it.

**Cost.** A backup from before a waiver needs another, even if the marks have the repeated commands. Each digest takes 8 bytes of a note. Witnesses take 384 bytes at most, so a note has the newest 12.

**Independent attempt.** A model tester found one false alarm, in one run. A backup that 0.2.0 took after a waiver needs another, if a witness was down from the waiver until the upgrade.
