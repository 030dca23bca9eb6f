# A loss that 0.2.0 had found left no gap after the upgrade

**Fixed.** Wrong answer. An independent model tester of the operator's tools found it, at 045c16adf.

**How it showed.** A `recovering` site was upgraded, and accepted its loss. Answers covered it without a gap.

**Cause.** 0.2.0 saved no time for the loss.

**Fix.** A start dates a loss that has none.

**Test.** `RecoveryTest.aLossThatTheLastReleaseFoundIsAGap`.

**Cost.** The gap lasts until the upgrade.
