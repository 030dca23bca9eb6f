# A restart's gap lay before the lost records of a sender whose clock was ahead

**Fixed.** A wrong gap. An independent model tester of the connectors found it.

**How it showed.** A syslog sender's clock was a minute ahead, and five records were lost in a restart. A count over their times gave 0, with no warning.

**Cause.** A listener learned how late records come, and not how early.

**Fix.** It learns both. The lead is noted for the next start, and for the return of a listener that is removed. Every gap that is dated by arrival ends later by that much.

**Test.** `UnstoredRecordsTest.theGapOfAStopReachesAsFarAheadAsRecordsHaveBeenDated`.

**Cost.** A sender in the wrong zone makes such gaps hours longer. Records that are over a day ahead teach nothing. The note has eight more bytes.

**Attempt to break it.** An independent model tester of the fixes restarted twice with no record between, and the second gap had no lead. A listener now takes over the noted lead, until it has run for seven days:
`UnstoredRecordsTest.aRunThatHearsNothingRemembersThatASenderIsAhead`. So a clock that has been put right lengthens gaps until then.
How late records come was forgotten in the same way, and is now noted too: `UnstoredRecordsTest.aRunOfShortFlowsRemembersHowLateOthersWere`.
