# 3,000 sites do not carry 200 analysts

**Open.** Owed answer. An independent model reviewer listed it in an audit of 6c7137c4, from the project's own runs.

**How it shows.** In [the last run at that size](../where-the-time-goes.md#the-answer-the-steady-load-is-carried-and-the-surge-is-not), 34% of the surge's questions got no answer. Of 1,402, 192 were turned away, and 272 were started and then refused at their deadlines.

**Cause.** A question takes 19 ms of each site's CPU, where about 12 would be needed. On full machines some holders are always paused, so the last steps of a wide pass are slow and are often repeated.

**Test.** `SurgeTest.norOnTheCoresThatALargePactHasOnOneMachine` gives 48 simulated sites the same share of a machine. Only a run at full size can show the bug to be gone.

**Tried.** The line used to start all of a burst, whose questions then reached their ceilings together. [A window at the sites](../a-window-at-the-sites.md) and [a last call](../the-last-call.md) took the corner's misses from 15 to 29% to under 1%, and the refusals at 3,000 sites from 39% to 19%. `LineTest.aBurstReachesTheSitesAFewSecondsWorthAtATime` tests the window.

[Fewer backups](../repeated-work.md) nearly halved the repeated rounds of a simulated surge, and took its misses only from 45% to 42%.

**Still open.** It needs a faster engine and protocol. These were seen under such loads too, and have no test of their own.

- When 200 analysts begin at once, [some questions get a 429](../a-window-at-the-sites.md#what-it-costs) even from a pact that could just have served them.
- At three times its best rate, `muster chaos overload` [keeps 70% of that rate](../promises-with-the-line.md#again-after-the-fixes), and an eighth of its misses are refusals at the deadline.
- At 3,000 sites, a question that shuffles every source's values is now and then refused at its deadline.
- In an earlier surge at that size, [five refusals came one to three seconds after their deadlines](../where-the-time-goes.md). None did in the latest.
