# A burst of questions on an idle pact got no 429, and could end with no answer

**Open.** Owed answer. It was P7 in the review of f9e5d496.

**How it showed.** Sixteen sites on two cores, which could answer about 26 questions within the deadline, were asked 77 in two seconds. All 77 were refused at their deadlines, and none got a 429.
The independent check of the promises still meets it in both of its runs: a burst of 200 got no 429, and its answers left out 5.7% and 5.9% of the sites as `late`, where 5% is allowed.

**Cause.** `FloodRule` sets a limit only after queries have ended late, or after the queue has grown steadily for some seconds. A burst is over before either, so all of it is admitted.
Its queries have nearly the same deadline, and on shared cores they all miss it together.

**Fix.** None was tried. A fixed limit on the open queries would turn away bursts that a pact can carry: `BurstTest` and `LostRootTest` demand answers to 200 and to 400 questions that come at once.
A fix has to hold a burst back at the asking peers until the first ends have shown the pact's rate, and then turn away what cannot be finished.

**Test.** `OwedAnswersTest.theExcessOfABurstOnAnIdlePactIsTurnedAwayAtOnce` is expected to fail: of 80 questions, over half wait for a refusal, and none gets a 429.
It does not show the loss of every answer. Simulated sites do not share cores, so there the oldest questions are still answered.

**Cost.** None.

**Still open.** If an idle pact is suddenly asked far more than it can answer by the deadline, the excess waits for a refusal instead of getting a prompt 429. Answers can then leave out more than 5% of the healthy sites, and on small machines every question of the burst can be refused.
