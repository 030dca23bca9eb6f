# A newcomer is not ready while all the members in reach still check their disks

**A limit.** Owed answer. It was found by an independent tester of catching up, and came from [an earlier fix](newcomers-vouched-for-each-other.md).

**How it showed.** Three founders were killed, and two returned, and waited for the third as their witness. A newcomer joined, and fetched all 8 answers from the two, but was not ready within 90 s. At 3c3d73b1 it was ready after 49 s.

**Cause.** A member that does not yet know whether its disk has gone back says that its offer may be incomplete. In a small pact, `CatchUp.maySettleForOthers` lets a newcomer settle only once an established member has vouched for its offer.

**The two histories.** In one, A and B restart while C is down. In the other, A and C stored an answer while B was down, and A went back to an image from before it. A and B have the same bytes in both, and in the second only C has the answer. If such an offer counted, a newcomer could be ready on the word of members that have indeed lost their answers. The earlier fix was kept, since the bug that it mends lost answers, and this one loses none.

**Test.** `CatchingUpOnAnswersTest.aSiteThatJoinsTwoRestartedMembersOfThreeWaitsUntilTheThirdIsBack` demands the wait, which is [a limit](../../docs/fault-model.md#when-a-site-must-wait), and that it ends unaided. `aSiteCanJoinTwoOfThreeMembers` is the same history without the restarts, and passes.

**What is left.** A site that joins a small pact is not ready while every earlier member in its reach has restarted and still waits for a witness that is down, even if it has fetched every answer from them. Nothing is lost. Bring the missing member back, or have it expelled.
