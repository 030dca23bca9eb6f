# On links that keep breaking, the last check can miss the deadline

**Open.** Owed answer. It came with [the checking of steps](../checking-steps.md). No row is wrong.

**How it shows.** A fifth of all frames are delayed by up to 2 s, a link breaks at every 17th, and chunks have 256 bytes. One or two questions of 600 are then refused after 20 s, where none was. The median wait rose from 6.1 to 8.1 s.

**Cause.** The root's last step must reach its checker, and the verdict must come back. Each frame that a broken link loses waits for its call's renewal.
The checks also double the chunks on links that break by the frame. Of three refusals that were traced later, two still lacked a site's contribution, so the last check is not the only cause.

**What was tried.** Four changes took the refusals from 11 to 1 or 2, and [the entry on checks](../checking-steps.md#wrong-guesses-and-what-each-change-gained) has each one's gain.
[Enclosing small inputs in the exhibit](../a-cheaper-shuffle.md) did not move the slowest waits. Three or four questions were refused with it.
[The lease](../one-lease.md) did not mend it either. Seeds 1 to 20 then had no refusal, but seeds 21 to 80 had 8 in 1,800 questions: five lacked a site, two could not store their answer in time, and one did not finish. The median wait was 8.4 to 9.0 s, and p99 was 16.6 to 18.7 s.

Three more changes gained nothing, on the first 600 questions, of which 3 were refused without them. Links break by the frame here, so any further frame also breaks more of them.

| | refused | p50, p99, s |
| --- | --- | --- |
| unchanged | 3 | 8.6, 17.5 |
| after a break, probe every 200 ms, as after an unexplained loss | 3 | 8.9, 18.8 |
| late replies do not put off the next probe | 8 | 8.8, 19.1 |
| keep a stand-in aggregator when the first is back | 3 | 8.5, 18.2 |

**Test.** `BreakingLinksTest.theyCostTimeButNoAnswer` is expected to fail. Any change of timing draws the losses anew, and at this rate its first 600 questions are all answered in one draw of 15. So it then goes on to the first refusal, for up to 3,000 questions. `theyCostFewAnswers` allows 10 refusals in those 600. A fix must also lower the slowest waits.

**Still open.** Links that number their frames and send lost ones again would remove the waits. Producers could also push the first partition to its checker themselves.
