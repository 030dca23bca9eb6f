# Wiped replicas counted each other as a quorum

**Partly fixed.** Lost data. It was P6 in the review of f9e5d496.

**How it showed.** Six replicas of an answer lost their disks while the other ten were cut off, and all six said that they were ready without it.

**Cause.** Any replica's reply counted in the read quorum, and after 30 s so did any five members'.

**Fix.** A peer that knows that its disk went back records that, until it has caught up. Its offers say so, and count in no quorum. Nor does it settle for other members after 30 s, unless its operator accepts the loss.
Replicas that were full or cut off never took the answer, so such a peer needs its quorum among the 32 members nearest to each range: 21 of the other 31. A disk that lost copies but no batch is now noticed too, by its [edition](older-disk-counted-without-its-batches.md).
When over 20 of those 32 cannot take an answer, it is stored on any members that can. Only a quorum of all but eleven members of the pact would overlap those, and a pact of up to 64 members now demands that. A large pact under churn never has it, and refusing such answers would break the promise to answer.

No rule for the wiped site can close the rest. Take two histories in which it has lost its disk and the same eleven distant members are away. In one, an answer was stored on just those twelve while everybody else was cut off from them. In the other, no such question was asked.
Every member that the site can hear is in the same state in both. The first needs it to wait, and the second needs it to be ready, since among 3,000 sites some eleven are always away. It takes the side that loses nothing: it is ready, gives a 503 for that ID and never other bytes, and repair brings the copy.

**Test.** `CatchingUpOnAnswersTest.wipedReplicasDoNotVouchForEachOther` and `replicasThatNeverTookAnAnswerDoNotVouchForIt`, and `RecoveryTest.aDiskThatLostCopiesButNoBatchKnowsThatItMayLackThem`. `holdersFarDownTheRankingAreWaitedFor` fails without the larger quorum, and `andSoTheyAreInALargePact` shows what is still open.

**Cost.** A site whose disk went back is not ready while 11 of the other 31 members nearest to one of its ranges are away or wiped, or any 11 others in a pact of up to 64 (reasoned). If they are gone for good, they must be expelled, or it needs `muster site accept-loss` once more. Every start asks about twice as many members for offers. An offer gained a field.

**Still open.** In a pact of more than 64, a site with an empty disk can be ready without its copy of an answer that was stored while two thirds of the nearby members were full or cut off, if the holders are away. The answer is not lost, and repair brings the copy when they return.

**Attempt to break it.** Accepting the loss of the site's own logs also gave up on its answers, and a disk that was still being checked counted itself in the quorum. Both are fixed
(`CatchingUpOnAnswersTest.acceptingTheLossOfLogsDoesNotGiveUpOnAnswers` and `RecoveryTest.aDiskThatIsStillBeingCheckedMayLackCopies`).
The test that had a wiped site become ready beside 14 destroyed replicas was wrong, since the site cannot tell those from replicas that are cut off. Its replacement keeps its assertions, and now also demands that an expulsion ends the wait.

A second reader checked the argument about what is open. No answer is lost by it, and the peer that is ready too soon gives a 503 and never other bytes. Not counting members that are full would pass the open test, but members that were cut off, or have made room since, leave no trace of what they missed.
So it can be closed only by refusing such answers, or by waiting for nearly the whole pact. The second has since been built for small pacts.

**Another attempt**, by an independent tester of the core, on cb597307. Of the three holders in a real pact of five, one was cut off, one lost its disk and
marks, and one was restored from a backup. Those two were restarted three times, and were not ready until the cut healed, when they had every copy.
