# One lying member changed a large answer 15 times in 16

**Fixed.** Wrong answer, under the default terms. A model tester listed it among the limits that are faults.

**How it showed.** A member that falsified every step it held was caught in 10 of 200 large passes. The other 190 answers were false, with the warning `sampled`. On real peers, a large question had 2 of its 5 steps checked.

**Cause.** The asking peer [drew a sixteenth of the holders](../sampling-checks.md) to be checked, to save processor time.

**Fix.** [Every step is checked](../checking-every-step.md), and the draw is deleted.

**Test.** `LargeQuestionsCheckedTest`, in which the liar changes none of 200 answers, and `LargeQuestionsCheckedIT`, on each port. `simulate mixed` and `simulate hunt` now check every step too, where they had sampled.

**Cost.** That entry has it.

**Attempt to break it.** A model tester ran one patched peer among six, over 120,000 flows, and among four for two passes. As aggregator, reducer, root and checker it dropped, doubled, moved, reordered and repacked rows, chose odd layouts, and changed the answer's rows, lines, checks and warnings. Three lies got through: [carries](liar-hid-changes-in-carries.md), [a reversed ranking](root-reordered-a-ranking.md) and [the sign of a zero](sign-of-zero-is-not-checked.md). With the first two fixed and the third left out, 362 of 368 questions had the right rows and warnings, and evidence named only the liar. The other six failed with an overflow that the liar's rows caused before their step was checked, as docs/security.md allows. False reasons for missing sites, and scopes of two, were not tried.
