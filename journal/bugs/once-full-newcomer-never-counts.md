# A site that joined with a full disk can stay a newcomer after it has every answer

**Open.** Owed answer. It was found by an independent tester of catching up, and came from [an earlier fix](newcomers-vouched-for-each-other.md).

**How it showed.** A site joined three founders with a full disk. One founder died, and was not expelled. Room was made, and repair brought the site all 30 answers. A second founder then got a new disk and fetched all 30, but was not ready after 90 s,
although two of the three others were up with every answer. At 3c3d73b1 it was ready after 6 s.

**Cause.** `CatchUp.awaitRoom` keeps a site a newcomer until it has fetched all from every holder for whose copies it once had no room. A dead holder never offers them again. A newcomer does not count in the second quorum that a wiped site needs.

**Fix.** None was attempted in code. Leaving the silent holder out of that wait looks unsafe: if the other holders have been wiped meanwhile, their empty offers would make a site that is still full an established one.
It would have to ask for fresh offers once it has room, as it does after a restart. The earlier fix was kept, since the bug that it mends lost answers, and this one loses none.

**Test.** `CatchingUpOnAnswersTest.aSiteThatJoinedWithAFullDiskCountsOnceItHasItsAnswers` is expected to fail. `aSiteThatJoinedWithAFullDiskCountsAfterARestart` is the same history with a restart, and passes.

**Still open.** If a site joins with a full disk, and a member goes down for good before room is made, the site goes on counting as a newcomer though it has every answer. A site that loses its disk later can then wait without end,
even if more than half of the other members are up. Nothing is lost. Restart a site that joined with a full disk once it has room, or have the dead member expelled.
