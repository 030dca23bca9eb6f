# A question of 914 bytes ended the asked peer

**Fixed.** Crash. An independent model tester of the guards found it, at 6c7137c4.

`stddev`, nested 18 deep, ended a peer with 3g while it was planned.

**Cause.** Each level doubles the decimals of an exact sum. `QuotientSums` writes a constant for every 27 of them, as long as the decimals before it, so their text grew fourfold with each level. Nothing charged it.

**Fix.** `Digits.of` charges each such text to the planner's memory before it makes it. The statement gets a 400.

**Test.** `PlanningLimitsTest.theDigitsOfNestedDeviationsAreChargedAsTheyAreMade`.

**Cost.** None that we know of.
