# A blocklist that was never committed lifted a bar

**Fixed.** Wrong answer, in no release. A model developer showed it, from a lead of the review of the fixes.

**How it showed.** A source's second withdrawn list was followed by another, and the peer died before committing that. The withdrawn list could then be loaded again.

**Cause.** The journal's draft counted as committed if the store had its last entry's ID. Every entry that lifts a bar has the ID 0, which the store has from the first one on.

**Fix.** Such an entry counts as committed only if the store has its bar.

**Test.** `RemovalHistoriesTest.aDraftLiftsABarOnlyIfItsListWasCommitted`.

**Cost.** One look-up for each such entry.

**Independent attempt.** A model tester found that a committed lift survives a kill and a restore. A kill before its commit was not tried.
