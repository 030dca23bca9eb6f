# A burst on full machines was computed, and then refused

**Fixed.** Owed answer. Runs at 3,000 and at 768 sites showed it.

**How it showed.** 200 questions entered together and reached their ceilings together, and two fifths were refused with nearly all sites in hand.

**Cause.** The line started every question until some had been late. It also took a queue that stood only at the largest sites for a fault of those sites.

**Fix.** [A window at the sites](../a-window-at-the-sites.md). That holds in the simulator and at 72 sites. At 3,000, whose machines are too slow for the load, [a fifth of the questions are still computed and refused](large-pact-does-not-carry-its-analysts.md).

**Test.** `LineTest.aBurstReachesTheSitesAFewSecondsWorthAtATime` and `aBacklogAtTheLargestSitesOfFullMachinesCostsHardlyAnyStartedQuestion`.

**Cost.** A round trip before each question, and 429s where there were refusals.
