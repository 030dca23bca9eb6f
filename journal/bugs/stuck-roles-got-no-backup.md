# When most roles of a question were stuck, none got a backup

**Open.** Owed answer. A developer suspected it after [a partial cut](no-relay-was-found-round-a-partial-cut.md), and it was then reproduced in simulation.

**How it showed.** Both aggregators of a question hung, while their peers still answered probes, and the question was refused although six of eight sites were healthy.
With three of four aggregators hung, a question that needed half of 24 sites was refused with 6.

**Cause.** There are three. A role got a backup only if half of the others had got further. A question could give backups to only two of its roles, or to an eighth if that was more, even when those backups had helped.
And the queues of a few hung engines make the pact seem busy, and in a busy pact no role gets a backup.

**Fix.** One for the first two causes was tried in 3f1473b5. It gave backups to roles that had got no further for a third of the time that was left, and the first case was then answered.
It was undone together with [the change for long stalls](long-stalls-were-no-starvation.md), and for the same reasons.

Two tries at the third cause were not kept. Late backups in a pact that is busy but not crowded had the question answered, but then answers in a surge left out a healthy site, and `SurgeTest` failed.
Giving them only to roles for whose holders `Admission.isBehindOthers` holds did not pass the test below. Why not was not traced.

**Test.** `RoleScriptsTest.rolesThatAllHangGetBackups` and `OwedAnswersTest.aQuestionIsAnsweredThoughMostOfItsAggregatorsHang` are expected to fail.

**Cost.** None, since nothing has changed.

**Still open.** If the engines of several sites hang at once while their peers keep running, and they hold most of a question's roles or make the pact seem busy, their work is not moved elsewhere. A question can then be refused, or leave out healthy sites, although enough sites could have answered it.

**Attempt to break it**, by an independent tester, on 29cbc3e3. Four of six real peers were paused together for every other second, and all 66 questions were
answered with exact counts and sums. Engines that hang while their peers keep running were not tried, and it was not checked whether any role got a backup.
