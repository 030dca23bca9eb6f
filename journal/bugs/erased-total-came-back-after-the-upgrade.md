# Erased bytes of a running total came back after the upgrade

**Fixed.** Wrong answer. An independent model tester who followed up others' leads found it, at 6c7137c4.

**How it showed.** A killed peer of 0.1.0 was upgraded. After an erasure, a flow's next report stored 1,001,000 bytes for 1,000.

**Cause.** Only the rows showed what that release had counted, and they were gone.

**Fix.** An erasure keeps such rows' counters, under a hash of their ends.

**Test.** `TotalsTableTest.whatAnEarlierFormatCountedIsKnownAfterAnErasure`.

**Cost.** Those counters and times stay as long as the rows would have.
