# Half a line at a rotation left a false gap

**Open.** A false warning. It was a lead of an independent model tester of the connectors.

**How it showed.** A writer flushed half a line, its file was rotated, and it wrote the rest there later. Every line was stored, but a `malformed` gap stayed. A pause without a rotation leaves none.

**Cause.** A pattern's file was finished once it had been rotated and was quiet, and the half line was committed as a gap.

**Fix.** One was tried and undone. It read on in such a file for an hour, without committing its gap. An independent model tester found that a dead writer's half line then had no gap at all, which is worse.
`OpenLog.writtenMillis` gives the present for a file that has moved, so `FileFollower.takeLastLine` took it for busy, and dropped the provisional gap. A gap that was shown before the move now stays. Another attempt must also show one for a line that had not rested by then.

**Test.** `PatternFollowerTest.norDoesOneThatEndsItsLineAfterARotation` and `norOneThatEndsItOnceAnotherHasBegunTheNextFile` are expected to fail. `RotatedHalfLineTest` guards the true gap.
