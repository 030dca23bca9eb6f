# Half a line at a rotation left a false gap

**Partly fixed.** A false warning, and since the fix a missing one. It was a lead of an independent model tester of the connectors.

**How it showed.** A writer flushed half a line, its file was rotated, and it wrote the rest there later. Every line was stored, but a `malformed` gap stayed. A pause without a rotation leaves none.

**Cause.** A pattern's file was finished once it had been rotated and was quiet, and the half line was committed as a gap.

**Fix.** While its name has no new file, a rotated file that ends amid a line is read on for an hour, as a stray is. Its gap is not committed in that time.

**What is left.** The file is still finished if another writer has put lines into the next one, since those must not wait. The same may happen after a restart. A committed gap cannot be taken back.

**Tried again.** An independent model tester tried to break the fix, and found that a dead writer's half line loses its gap at the rotation, until the file is finished or the peer restarts.
`OpenLog.writtenMillis` gives the present for a file that has moved, so `FileFollower.takeLastLine` takes it for busy, and drops the provisional gap. `RotatedHalfLineTest` is expected to fail.

**Test.** `PatternFollowerTest.norDoesOneThatEndsItsLineAfterARotation`. `norOneThatEndsItOnceAnotherHasBegunTheNextFile` is expected to fail.

**Cost.** Such a file stays open for up to an hour.
