# Records fell between two ticks

**Fixed.** A false all-clear.

**Found by** a model tester, on real processes.

**How it showed.** "The last 5 s, every 5 s" lost 15 to 22 of 4,030 flows with no fault, and about 180 more around a pause of 4 s. A tick that waited for a stalled site lost records likewise.

**Cause.** A tick took the present as its time, and only one that was a whole interval late was made up.

**Fix.** A tick's time follows from the last one's. It reads no record that is dated later.

**Test.** `AlarmsTest`, and `StandingQuestionTest.ticksLieOnAGridAndEachEndsAtItsOwnTime`.

**Cost.** A record that is dated ahead is reported only when its time comes.

**Attempt to break it.** A model tester killed all three real peers of a pact in turn, twice. One stored late records and was restarted again while it was still missing. A plain watch and one with `HAVING` each reported all 16 beacons once, and skipped nothing.
