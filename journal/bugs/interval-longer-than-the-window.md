# A watch with an interval longer than its window missed most records

**Fixed.** A false all-clear.

**Found by** a model tester, on real processes.

**How it showed.** In the console, a question over 15 minutes was watched every day. There was no notice, and flows were never reported. By reading, a window that began at a whole hour also lost the end of each hour.

**Cause.** Nothing knew a question's window.

**Fix.** The window is read from the bound tree, as a function of `now()`. The next tick is never later than the last instant whose window follows the last one. Status, the command line and the console show the real interval.

**Test.** `StandingQuestionTest.anIntervalThatIsLongerThanTheWindowIsShortenedToIt`, `AlarmsTest`, `SweepTest.theLatestWindowIsFound`, and `ConsoleIT`.

**Cost.** Such a watch is asked more often than its analyst chose, within the same budgets.
