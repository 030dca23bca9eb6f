# An import put lines into the wrong one of the two hours at the end of summer time

**Partly fixed.** Wrong answer. It was found by an independent tester of the connectors.

**How it showed.** Hourly files had their two equal hours swapped. In a sparse log that ended in the second hour, lines of the first were an
hour late.

**Cause.** A line got the second hour if that was near the clock. An import's clock is the file's last change, which dates only the last
line. And nothing was passed from one file to the next.

**Fix.** `ImportedTimes` reads a file to its end before it places such a line. The last change counts only if the file would otherwise end
an hour before it. A file that begins in that hour is placed by its later lines, by its last change, or else by the file before it in the
command. A follower that is catching up no longer goes by the clock if the line follows the one before within the hour.

**What cannot be told.** A file that lies wholly in that hour, has lost its time of change, and is imported alone is the same for either
hour. It gets the first.

**Test.** `ImporterTest.theHourThatComesTwiceIsToldInFinishedFiles` and a new case of
`LineParsersTest.theHourThatComesTwiceIsToldByTheClockOrTheLineBefore`, which fail without the fix.

**Cost.** Reasoned: on one night a year, a file is parsed twice. Rows that were stored with the wrong hour stay so.

**Still open.** A log in local time that lies wholly in the second of the two equal hours at the end of summer time is dated an hour early, if it
has lost its time of last change and is imported alone. This is not reported. Import it in one command with the file before it.

`ImporterTest.aCopiedFileThatLiesWhollyInTheSecondHourIsPlacedThere` shows it.
