# Lines that waited in a followed file or a socket were no gap

**Fixed.** Wrong answer. An independent model tester of the connectors found it, at 045c16adf.

**How it showed.** With a full disk, a file that could not be opened, or a large backlog after a start, answers gave short counts with no
gap and no warning. On a full disk, a syslog source's gap stopped growing once its TCP senders were made to wait.

**Cause.** Only records in a listener's memory made a `not_stored` gap.

**Fix.** A follower has that gap unless it has reached the end of its files within the last five seconds, so no kind of failure or stall
needs to be foreseen. A path that does not exist has nothing waiting. Every such gap reaches to the present.

**Test.** `SingleLogTest`, `PatternFollowerTest.linesThatAFullDiskKeepsOutAreAGapUntilTheyAreStored` and
`UnstoredRecordsTest.whatAFullDiskKeepsOutIsAGapAtOnceAndAfterACrash`. `rowsThatAreDroppedShowWhileTheDiskIsStillFull` now expects the
longer gap too.

**Cost.** A source that is starting or held up shows a gap even if nothing turns out to have waited. Meanwhile its site reuses no snapshot.
