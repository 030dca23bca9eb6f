# A damaged archive left no gap

**Fixed.** Wrong answer. An independent model tester of the earlier testers' leads found it, at 6c7137c4.

**How it showed.** A log was rotated twice while the peer was down, and the middle archive lacked its end. The answer had 200 of 600 rows,
and no gap.

**Cause.** The file was left out, and that was only the source's trouble.

**Fix.** A `missed_file` gap reaches from the last record before it to the archive's time.

**Test.** `LossesTest.aDamagedArchiveIsAGap`.

**Cost.** An archive that is damaged after it was read leaves a gap too, since nothing can be compared with it.
