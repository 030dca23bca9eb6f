# Many sites that lost their disks together wait for members that are gone for good

**A limit.** Owed answer. It was found by seeds 282 and 593 of `./muster simulate mixed` on 11e73549, and is a cost of [an earlier fix](wiped-replicas-vouched-for-each-other.md).

**How it showed.** Three founders were destroyed, and not expelled. Ten other sites of 54 lost their disks in seed 282, and nine of 32 in seed 593. None of those was ready a minute after the pact had been mended.

**Cause.** Both seeds were traced, and have the same cause. Each wiped site had synchronized with every live member, and waited only for the read quorum in `CatchUp.hasQuorum`. In a pact of up to 64, that is all but eleven members, and the site itself is among the eleven.
It needed 43 members to vouch for their copies and had 41 in seed 282, and needed 21 and had 20 in seed 593. Wiped sites do not vouch until they have caught up, so none could be the first. The wait also ends when every member has replied, which the destroyed ones never do.
The [rules for newcomers](newcomers-vouched-for-each-other.md) were not what held them: no member counted as a newcomer, the second quorum was met, and no copies were still coming. With the second quorum and the wait for copies switched off, both seeds failed with the same counts.

**The two histories.** Twelve lost or silent disks can be all the holders of an answer. If the three silent members are only cut off, they then have its last copies, and a wiped site must wait for them. It hears the same if they are destroyed.
The peers thus do what the earlier fix intends, and need an operator. But the simulator's operators acted only for a site that waits for destroyed witnesses or useless contacts, and not for one that waits for answers.
In a trial, `Progress.awaitReady` also accepted the loss at every site that was `AWAITING_ANSWERS`, at the same moment as for the others, and every promise then held in both seeds. That was not kept, since it would hide any other reason for such a wait.
A check as strict as the present one would act only where twelve disks were harmed and every silent member is destroyed.

**Test.** `CatchingUpOnAnswersTest.nineWipedSitesWaitForTheirOperatorsIfThreeMembersAreGone` demands the wait, which is [a limit](../../docs/fault-model.md#when-a-site-must-wait). With eight there must be none.
An independent reader agreed, and counted 13 lost disks in seed 282 and 12 in seed 593. `Operators` now accepts at a wiped site that waits for answers only if a member is destroyed, and as many disks as an answer has copies are destroyed, or lost and not ready since.
With it, both seeds pass on the protocol of 3acf31bf. `./muster simulate lost-replicas` replaces them: it allows an operator with twelve disks, and none with eleven. `wipedReplicasDoNotVouchForEachOther` demands the wait where the three really hold the last copies. `DeliberateBugsTest` plants a read quorum that is one too large, and `Progress` catches it.

**What is left.** If twelve or more members of a small pact have lost their disks or are away at one time, and even one of them is gone for good, those that lost their disks are not ready, even after they have fetched all that the live members hold. Have the dead members expelled, or run `muster site accept-loss` at the waiting sites once they have waited for half a minute.
