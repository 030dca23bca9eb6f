# When most roles of a question were stuck, none got a backup

**Partly fixed.** Owed answer. A developer suspected it after [a partial cut](no-relay-was-found-round-a-partial-cut.md), and it was then reproduced in simulation.

**How it showed.** The engines of three of a question's four aggregators hung, while their peers still answered probes. The question needed half of 24 sites, of which 21 were healthy, and was refused with 6.

**Cause.** There were three. A role got a backup only if half of the others had got further. The queues of a few hung engines made the pact seem busy, and in a busy pact no role got a backup.
And a question could give backups to only two of its roles, or to an eighth if that was more, even when those backups had helped.

**Fix.** The roles that have got least far get backups once they have got no further for a third of the time that was left, even if none is ahead of them, and even if the pact is busy.
Only in a crowded pact, where over a third of the root's neighbours are behind, are there none. A role that has got further since its backup no longer counts against the budget (`Speculation`).

**Test.** `RoleScriptsTest.rolesThatAllHangGetBackups` and `OwedAnswersTest.aQuestionIsAnsweredThoughMostOfItsAggregatorsHang`, which fail without the fix.
`OwedAnswersTest.questionsAreAnsweredThoughSoManyEnginesHangThatThePactSeemsCrowded` is expected to fail. A root sees only how long its neighbours' queues are, which is the same in a flood, and backups in a flood have cost a fifth of the answers.

**Cost.** A sound question whose roles all need over a third of its time now gets backups that it does not need, for two roles or an eighth of them at a time. Their rows are sent and merged twice. This is reasoned.

**Still open.** If the engines of more than about a third of the sites hang at once while their peers keep running, the pact takes that for overload and does not move their work. A question can then be refused, or leave out healthy sites, although enough sites could have answered it. The same can happen if so many of a question's roles hang that its deadline comes before each has had its turn for a backup.
