# One lying member changed a large answer 15 times in 16

**Fixed.** Wrong answer, under the default terms. A model tester listed it among the limits that are faults.

**How it showed.** A member that falsified every step it held was caught in 10 of 200 large passes. The other 190 answers were false, with the warning `sampled`. On real peers, a large question had 2 of its 5 steps checked.

**Cause.** The asking peer [drew a sixteenth of the holders](../sampling-checks.md) to be checked, to save processor time.

**Fix.** [Every step is checked](../checking-every-step.md), and the draw is deleted.

**Test.** `LargeQuestionsCheckedTest`, in which the liar changes none of 200 answers, and `LargeQuestionsCheckedIT`, on each port. `simulate mixed` and `simulate hunt` now check every step too, where they had sampled.

**Cost.** That entry has it.
