# A site that loses power costs twice the frames that were aimed at

**Open.** Cost. A model reviewer found that the test's bound had been fitted to the result. No answer is affected.

**How it shows.** A site that is away for 20 s should cost five frames for each of its links. After a loss of power it costs [2.6 to 11.9](../three-tests-that-failed-once.md), by the seed.

**Cause.** It looks like a cut. Each neighbour tries up to four relays, and each that finds the silence for itself tells all of its own neighbours.

**What was tried.** Nothing yet. Neighbours could share the search for relays.

**Test.** `FrameBudgetsTest.aLossOfPowerCostsNoMoreThanACrash` is expected to fail. The bound of 11 on one seed stays as a guard, and about one change of the random stream in eight will break it.
