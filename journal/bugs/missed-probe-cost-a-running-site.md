# One missed probe cost a running site its place in an answer

**Open.** Owed answer. It was F3 in the review of f9e5d496.

**How it showed.** On four busy cores, `chaos holes` and `chaos outbound` left out running sites as `unreachable`, in answers that had 15 s to spare.
Three refusals said `reached: 0` and named every member, while a question beside them had reached all 60.

**Cause.** An aggregator stops waiting for a site as soon as it is suspected, which takes one probe that is 400 ms late. An asking peer whose root does not reply
in time knows nothing of who has contributed. Most of the drills' breaches had a third cause: with a fifteenth of a core, a process needs 35 to 53 s to start, and the drills allow 15 s.

**Fix.** None yet.

**Test.** `OwedAnswersTest.aSiteThatMissesOneProbeIsWaitedFor` and `aRefusalWithoutARootDoesNotBlameTheSitesThatReplied` are expected to fail.
No test shows the slow start, which needs real processes that are short of processor time.

**Cost.** None.

**Still open.** A site that stands still for a second can be named as `unreachable` in an answer that had time to wait for it, and a refusal can say that no site was reached though most had replied.
`chaos holes` and `chaos outbound` failed on four cores, and `chaos large` on 32.
