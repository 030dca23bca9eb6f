# Half a line at a rotation left a false gap

**Fixed.** A false warning. It was a lead of an independent model tester of the connectors.

**How it showed.** A writer flushed half a line, its file was rotated, and it wrote the rest there later. Every line was stored, but a `malformed` gap stayed. A pause without a rotation leaves none.

**Cause.** A pattern's file was finished once it had been rotated and was quiet, and the half line was committed as a gap.

**Fix.** The gap is committed as before, and the position notes the half line with it. Once a sound line with that beginning has been stored from that place, a further batch takes the gap back (`Gap.filled`).
Earlier snapshots lack the line, and keep the gap.

**Test.** `PatternFollowerTest.norDoesOneThatEndsItsLineAfterARotation`, `norOneThatEndsItOnceAnotherHasBegunTheNextFile` and `theGapOfARotatedHalfLineGoesOnlyWithItsRest`. `RotatedHalfLineTest` guards the true gap.

**Cost.** One more commit. The gap stays if the peer dies just before it, or if it also stands for malformed lines before the half one. The table of gaps may now have rows with a count of -1.

**An attempt that was undone** read on in such a file for an hour, without committing its gap. An independent model tester found that a dead writer's half line then had no gap at all, which is worse.
`OpenLog.writtenMillis` gives the present for a file that has moved, so `FileFollower.takeLastLine` took it for busy, and dropped the provisional gap.

**Independent attempt.** A model tester tried renames, moves, kills, gzip, patterns, chained halves and a dead writer. False gaps went, true ones stayed, and nothing was doubled. Restores, and a kill between the two commits, were not tried.
