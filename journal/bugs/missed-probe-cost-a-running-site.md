# One missed probe cost a running site its place in an answer

**Partly fixed.** Owed answer. It was F3 in the review of f9e5d496.

**How it showed.** On four busy cores, `chaos holes` and `chaos outbound` left out running sites as `unreachable`, in answers that had 15 s to spare.
Three refusals said `reached: 0` and named every member, while a question beside them had reached all 60.

**Cause.** An aggregator stops waiting for a site as soon as it is suspected, which takes one probe that is 400 ms late. An asking peer whose root did not reply
in time knew nothing of who has contributed. Most of the drills' breaches had a third cause: with a fifteenth of a core, a process needs 35 to 53 s to start, and the drills allow 15 s.

**Fix.** When time gets short, a root reports whom it has reached. If it then falls silent, the asking peer refuses with those names, unless a later root has reached more.
The wait for a suspected site is unchanged. One change was tried: a cell was not complete while a silent site had been suspected for under 3 s, and 5 s were left for collecting.
The test below then passed. It was not kept, because `ScenariosTest` and the drills were not run to their end with it, and every stall would delay answers by 3 s.

**Test.** `OwedAnswersTest.aSiteThatMissesOneProbeIsWaitedFor` is expected to fail. `aRefusalWithoutARootDoesNotBlameTheSitesThatReplied` fails without the fix.
No test shows the slow start, which needs real processes that are short of processor time.

**Cost.** One more message from a root whose query is still open a few seconds before its deadline. An earlier release ignores it.

**Still open.** A site that stands still for a second can be named as `unreachable` in an answer that had time to wait for it.
`chaos holes` and `chaos outbound` failed on four cores, and `chaos large` on 32.
