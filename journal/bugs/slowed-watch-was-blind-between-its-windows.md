# A slowed watch was blind between its windows

**Fixed.** A false all-clear.

**Found by** a model tester, on real processes.

**How it showed.** A burst of 250 scanners slowed a watch of the last 30 s to one tick in 76 s. A scanner that came 15 s later was never reported.

**Cause.** Pacing stretched the interval with no regard for the window, and nothing recorded what had been read.

**Fix.** The time between two windows stays owed in [the account](../a-watchs-account.md). It is asked for as the budget allows, or posted as `skipped`.

**Test.** `AlarmsTest`, whose faults include costly ticks.
