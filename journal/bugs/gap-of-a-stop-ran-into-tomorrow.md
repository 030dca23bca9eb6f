# A clock that had been ahead left a gap that ran into tomorrow

**Fixed.** A wrong gap. An independent model tester suspected it.

**How it showed.** A peer was stopped under a clock that was a day ahead, and started under the right one. Every answer of the next day had a `not_listening` gap. If no record had come meanwhile, the stop itself had none.

**Cause.** The gap spanned the last run's note and the present, whichever came first. So did that of a listener that was removed and put back.

**Fix.** Such a gap ends when the listener starts. If its noted start lies ahead, it begins an hour before the last earlier run's batch that does not.

**Test.** `UnstoredRecordsTest.aStopUnderAClockThatWasAheadIsAGapThatEndsNow`.

**Cost.** The gap also covers the time for which the clock was wrong. It is still dated by the clock at the start, so one that is behind then misplaces it.

**Attempt to break it**, by an independent model tester of the fixes. A peer that starts under a clock that is a day ahead stores a gap that ends tomorrow, and it stays once the clock is right.

The peer cannot tell which of the two clocks was wrong, and one that is behind would erase true gaps. So it asks: once a minute, a stop's gap is cut to the present if both its end and its batch
lie over a minute ahead, by the peer's clock and by those of most linked sites.
See `UnstoredRecordsTest.suchAGapEndsOnceOtherMembersBearTheClockOut` and `HealthReportTest.noClockThatIsBehindOrAloneEndsAGap`.

**The gap rightly stays** at a site that hears no other. Its disk is the same after a true stop of a day and then a clock that is a day behind, and a gap that is too wide hides nothing.
`UnstoredRecordsTest.aGapThatEndsTomorrowStaysWhileOnlyTheSitesOwnClockDisputesIt` demands that. It also stays if a sender's clock was over a minute further ahead.
