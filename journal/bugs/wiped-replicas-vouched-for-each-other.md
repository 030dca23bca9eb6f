# Wiped replicas counted each other as a quorum

**Partly fixed.** Lost data. It was P6 in the review of f9e5d496.

**How it showed.** Six replicas of an answer lost their disks while the other ten were cut off, and all six said that they were ready without it.

**Cause.** Any replica's reply counted in the read quorum, and after 30 s so did any five members'.

**Fix.** A peer that knows that its disk went back records that, until it has caught up. Its offers say so, and count in no quorum. Nor does it settle for other members after 30 s, unless its operator accepts the loss.

**Test.** `CatchingUpOnAnswersTest.wipedReplicasDoNotVouchForEachOther`. `replicasThatNeverTookAnAnswerDoNotVouchForIt` shows what is still open.

**Cost.** A wiped site is not ready while 11 of a range's other 15 replicas are away or wiped (reasoned). If they are gone for good, they must be expelled, or it needs `muster site accept-loss` once more. An offer gained a field.

**Still open.** A site with an empty disk can be ready without its copy of an answer, if the five replicas that it reaches never took that answer, because their disks were full or they were cut off. The answer is not lost, and repair brings the copy when its holders return.

**Attempt to break it.** Accepting the loss of the site's own logs also gave up on its answers, and a disk that was still being checked counted itself in the quorum. Both are fixed
(`CatchingUpOnAnswersTest.acceptingTheLossOfLogsDoesNotGiveUpOnAnswers` and `RecoveryTest.aDiskThatIsStillBeingCheckedMayLackCopies`).
The test that had a wiped site become ready beside 14 destroyed replicas was wrong, since the site cannot tell those from replicas that are cut off. Its replacement keeps its assertions, and now also demands that an expulsion ends the wait.
