# 3,000 sites do not carry 200 analysts

**Open.** Owed answer. An independent model reviewer listed it in an audit of 6c7137c4, from the project's own runs.

**How it shows.** In [the last run at that size](../where-the-time-goes.md#what-stands-in-the-way), 39% of the surge's questions got no answer, and in a later one at 1,410 sites 35%.

**Cause.** Every pass waits for its slowest site, and some site has always just started or has a slow machine. An answer also takes 21 to 29 ms of each site's CPU, where about 10 would be needed.

**Test.** `SurgeTest.norOnTheCoresThatALargePactHasOnOneMachine` gives 48 simulated sites the same share of a machine. Only a run at full size can show the bug to be gone.

**Still open.** It needs a faster engine and protocol.
