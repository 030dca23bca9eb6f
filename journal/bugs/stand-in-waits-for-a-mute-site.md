# A stand-in aggregator waits for a site that its cell already knows to be mute

**Open.** Owed answer. It was found when a test failed, after an unrelated change had shifted the simulator's random draws.

**How it showed.** After 76 questions beside a member that answers probes and nothing else, one more question still took 15 s. It covered all the other sites.

**Cause.** Each peer learns for itself that a site is mute, by waiting for it in vain twice. The usual aggregator had learned it. But a cell has
another aggregator when the usual one is the asking peer, and that stand-in had not yet waited twice.

**Fix.** None was tried. Passing the verdict between peers would let a hostile one have honest sites left out, so a stand-in should rather test the site by itself, outside any question.

**Test.** `MuteMemberTest.holdsUpNoAnswerForLongOnceItIsKnown` has the same workload and limits as before, and is now expected to fail. Its outcome depends on the draws.

**Cost.** None.

**Still open.** A member that answers probes but no questions can make a few questions take 15 s, long after most have stopped waiting for it.
