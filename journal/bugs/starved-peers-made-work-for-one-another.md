# Peers that were starved together made more work for one another

**Fixed.** Owed answer. The developers found it by counting frames under an independent referee.

**How it showed.** 900 sites on eight cores sent 1.3 million frames in 30 s, and answered nothing. Five of six notes were cancelled before their reply.

**Cause.** Each remedy for one slow peer was applied to all. Every peer told all others every 10 s that it was starved. Replies that took over 3 s did not stretch the timeout, so suspicions came and went, and each changed the witnesses.
A note's calls ended after 3 s, and it was sent again to 32 members. Notes were passed on to witnesses that were writing them, and again every 5 s.

**Fix.** [The journal](../starved-together.md) lists the changes, and what each step gave.

**Test.** `StarvationTest.amongManyStarvedPeersEachSaysSoSeldomAndNoneIsSpared`, `TimeoutEstimatorTest`, `RecoveryTest.whileAllDisksAreSlowOnlyTheWitnessesAreToldAndTheirRepliesCount` and `GroupCommitterTest.aSlowerDiskMakesLargerGroupsAndFewerSyncs`. Keeping the witnesses, the slower renewals and ignoring word of healing have no test.

**Cost.** Among 32 or more starved peers, a stalled site is suspected 3 s later, and a healed cut is found only by the regular retries. For 20 s after a slow note, the other 24 members get a note later, unless the witnesses are suspected.
