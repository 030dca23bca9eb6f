# An idempotency key that was taken under a slow clock was forgotten within a minute

**Fixed.** Lost data. It was S18 in the review of f9e5d496.

**How it showed.** A batch was stored under a clock 30 days behind. A minute after the clock was right, its repeat was stored again.

**Cause.** The ledger was trimmed by the dates of its lines, which the unconfirmed clock had given.

**Fix.** `RetentionClock` notes the store's sequence after each day that the peer has run. Lines are trimmed only below the sequence of
seven such days ago, so no wall clock decides.

**Test.** `RetentionClockTest.aKeyIsKeptForAWeekOfRunningWhateverItsDate`.

**Cost.** Keys are kept for seven to nine days of running, and longer after an upgrade or a restore, so the ledger is somewhat larger.

**Attempt to break it.** Only read: jumps in both directions, and a lost `clock` file. Each only keeps keys for longer. A key from
before an upgrade was run, and was still known.
