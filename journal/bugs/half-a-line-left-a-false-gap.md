# Half a line at a rotation left a false gap

**Partly fixed.** A false warning. It was a lead of an independent model tester of the connectors.

**How it showed.** A writer flushed half a line, its file was rotated, and it wrote the rest there later. Every line was stored, but a `malformed` gap stayed. A pause without a rotation leaves none.

**Cause.** A pattern's file was finished once it had been rotated and was quiet, and the half line was committed as a gap.

**Fix.** While its name has no new file, a rotated file that ends amid a line is read on for an hour, as a stray is. Its gap is not committed in that time.

**What is left.** The file is still finished if another writer has put lines into the next one, since those must not wait. The same may happen after a restart. A committed gap cannot be taken back.

**Test.** `PatternFollowerTest.norDoesOneThatEndsItsLineAfterARotation`. `norOneThatEndsItOnceAnotherHasBegunTheNextFile` is expected to fail.

**Cost.** Such a file stays open for up to an hour.
