# When most roles of a question were stuck, none got a backup

**Fixed.** Owed answer. A developer suspected it after [a partial cut](no-relay-was-found-round-a-partial-cut.md), and it was then reproduced in simulation.

**How it showed.** Both aggregators of a question hung, while their peers still answered probes, and the question was refused although six of eight sites were healthy.
With three of four aggregators hung, a question that needed half of 24 sites was refused with 6.

**Cause.** There are three. A role got a backup only if half of the others had got further. A question could give backups to only two of its roles, or to an eighth if that was more, even when those backups had helped.
And the queues of a few hung engines make the pact seem busy, and in a busy pact no role gets a backup.

**Fix.** All three come from judging a role by the others. But the holder knows by itself that it is stuck: a long queue keeps finishing some work, and a hung engine finishes none (`WatchedEngine`).
It says so in the load report on its probes' replies. A role whose holders have all stood still for a third of the time that is left gets a backup, outside the budget and in a busy pact too.

An earlier fix for the first two causes was tried in 3f1473b5. It gave backups to roles that had got no further for a third of the time that was left, and the first case was then answered.
It was undone together with [the change for long stalls](long-stalls-were-no-starvation.md), and for the same reasons.

Two tries at the third cause were not kept. Late backups in a pact that is busy but not crowded had the question answered, but then answers in a surge left out a healthy site, and `SurgeTest` failed.
Giving them only to roles for whose holders `Admission.isBehindOthers` holds did not pass the test below. Why not was not traced.

**Test.** `RoleScriptsTest.rolesThatAllHangGetBackups` and `OwedAnswersTest.aQuestionIsAnsweredThoughMostOfItsAggregatorsHang` fail without the fix.

**Cost.** Reasoned: a single merge that takes a third of the time left, at a peer that finishes nothing else meanwhile, is done twice.

**Attempt to break it**, by an independent tester, on 29cbc3e3. Four of six real peers were paused together for every other second, and all 66 questions were
answered with exact counts and sums. Engines that hang while their peers keep running were not tried, and it was not checked whether any role got a backup.
