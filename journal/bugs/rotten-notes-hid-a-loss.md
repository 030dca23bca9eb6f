# Witnesses vouched for notebooks whose newer half had rotted

**Fixed.** Wrong answer. It was a documented limit, which an independent model tester showed at 4152a8b68.

**How it showed.** One bit was flipped in the newer half of three witnesses' notebooks, and the site's folder was put back by one noted batch. An answer counted 300 of 400 rows, with no gap. No witness logged anything.

**Cause.** A bad half was taken for a torn write, and passed over in silence.

**Fix.** It is logged, and the disk tells the file's owner. A witness then acts as if its disk had gone back, and vouches for no site until that has sent a note again. A new file has its content in both halves, so that one of zeros shows too.

**Test.** `SlotFilesTest.aHalfThatIsFlippedOrZeroedIsReported` and `RecoveryTest.witnessesWhoseNotebooksHaveRottedVouchForNothing`.

**Cost.** A write that a loss of power has torn looks the same, and costs that witness its word until the next notes. A whole site that restarts while half of its witnesses have such damage gets the gap `lost_logs`, or waits for its operator if it has rebooted.
