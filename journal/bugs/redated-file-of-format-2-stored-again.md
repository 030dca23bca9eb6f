# A file that state format 2 imported is stored again if it now gives much later times

**Open.** Wrong answer, until retention has dropped that format's rows.

**How it shows.** A raw sFlow file is dated by its last change. If one that format 2 imported is imported again, with a date that is after the upgrade or
over 26 hours after that format's newest row, it is stored again. So is a table whose new mapping moves its times that far.

**The two histories.** Format 2 kept an import's rows, and nothing of its text. In one history it imported file A, which now comes again with a new date.
In the other it imported file B, with like packets under other sequence numbers, and A is new. The store and the input are the same in both.

**Why it is not held.** To hold every import would hold ordinary files. So would holding rows that equal old ones but for their times, as every poll's do.
Asking that of a whole batch still holds a small export of polls, and misses a file that has grown. Anything between is a threshold of likeness, which
[was tried](equal-rows-taken-for-old-ones.md).

**What is left to try.** While that format's rows are retained, hold every import of raw sFlow or of a mapped table, whatever its times.

**Cost.** 3acf31bf refused such an import, by how alike the first rows were. Keep files' times when copying them, or undo the second import.

**Test.** `OverlappingImportsTest.aRawSflowFileOfFormat2IsKnownUnderAMuchLaterDate`, which is expected to fail.
