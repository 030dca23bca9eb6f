# A full pattern left out its newest file

**Fixed.** Wrong answer. An independent model tester of the earlier testers' leads found it, at 6c7137c4.

**How it showed.** Beside 256 hourly files, a new one's 50 denials were not read, and the answer had no gap.

**Cause.** Each file had a thread, so only the first 256 were followed.

**Fix.** There is no limit. Beyond the 256 latest, a log is opened when its files change.

**Test.** `PatternFollowerTest.theNewestAndTheOldestOfManyFilesAreRead`.

**Cost.** Opening a file takes time in proportion to the number of files, so a first start on many thousands is slow. That was not measured.
