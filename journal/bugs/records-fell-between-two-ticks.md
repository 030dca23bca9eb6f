# Records fell between two ticks

**Fixed.** A false all-clear.

**Found by** a model tester, on real processes.

**How it showed.** "The last 5 s, every 5 s" lost 15 to 22 of 4,030 flows with no fault, and about 180 more around a pause of 4 s. A tick that waited for a stalled site lost records likewise.

**Cause.** A tick took the present as its time, and only one that was a whole interval late was made up.

**Fix.** A tick's time follows from the last one's. It reads no record that is dated later.

**Test.** `AlarmsTest`, and `StandingQuestionTest.ticksLieOnAGridAndEachEndsAtItsOwnTime`.

**Cost.** A record that is dated ahead is reported only when its time comes.
