# A note that could not be written beside the site's key counted as written

**Fixed.** Lost data. It was found by a developer, as a relative of a bug in the marks of the roster that an independent tester had found.

**How it showed.** The key's disk was full when the only member of a pact acknowledged a batch. Room was made, but the note was never written. The site was later restored from an older backup, and was counted without that batch.

**Cause.** `Recovery.mark` ignored the result of its write, and only a later batch led to another.

**Fix.** The write is repeated each second, until it succeeds or a later note takes its place.

**Test.** `RecoveryTest.aMarkThatCouldNotBeWrittenIsWrittenLater`, which fails without the fix.

**Cost.** Reasoned: one attempt a second while that disk fails.
