# A full disk and a restart repeated alarms under new keys

**Fixed.** A broken promise.

**Found by** a model tester, on real processes.

**How it showed.** Five alarms were posted while the disk was full. After a restart four came again, each as a new event.

**Cause.** The reserve held the waiting events, but not what had been reported. An event's key was random.

**Fix.** The reserve holds the whole state, and the higher revision counts. A key is a hash of what the event reports.

**Test.** `StandingQuestionTest.rowsThatWerePostedFromAFullDiskAreNotNewsAfterARestart` and `andIfNothingCouldBeSavedTheyComeAgainUnderTheSameKey`.

**Cost.** A large state outgrows the reserve sooner than its events did.
