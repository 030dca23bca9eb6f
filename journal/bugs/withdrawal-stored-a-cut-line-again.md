# Withdrawing a followed batch stored the cut form of its first line again

**Fixed.** Wrong answer. An independent model tester of the fixes to removals found it.

**How it showed.** A writer rested inside a line, and later completed it. When that batch was withdrawn, the cut line came back as a new one.

**Cause.** That is meant for an import which completes the line of an earlier file.

**Fix.** A cut line that its own follower completes is gone for good, unless another source has delivered it too.

**Test.** `RemovalHistoriesTest.aFollowersCutLineDoesNotComeBackWhenItsWholeFormIsWithdrawn`.

**Cost.** None.
