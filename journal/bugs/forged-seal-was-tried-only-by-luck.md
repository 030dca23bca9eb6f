# The simulator noticed a missing check of seals only by luck

**Fixed.** Security. It was a fault of the simulator, found when `DeliberateBugsTest` failed after an unrelated change had shifted the random draws.

**How it showed.** With a root's check of a seal's cell taken out, a hundred seeds of `hostile-member` found nothing. Before, the first to find it was seed 37.

**Cause.** This is inferred from the code. The hostile aggregator forged a new seal each time that the root updated its request. So it was nearly always dismissed for taking a seal back, before the missing check mattered.

**Fix.** It now repeats its first forgery for as long as the query lasts.

**Test.** `DeliberateBugsTest.isExploited`, with the same seeds and demands as before. Seed 27 now finds it, so that still takes some luck.

**Cost.** None.
