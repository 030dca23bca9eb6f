# The scenario `fan-in-collapse` gave up on a third of its seeds, with no promise broken

**Fixed.** Owed answer. It was F5 in the review of f9e5d496.

**How it showed.** At 60 sites the scenario failed with "ROOT never came to Step[kind=gets place, occurrence=1]".

**Cause.** The fault was the scenario's. It rehearses one question, and then strikes the victim at each step that it saw. Some steps
happen only by chance, as when the root is also the peer that places the answer's copies. The search for those ended after 50 questions.

**Fix.** Such steps get 15 tries for each site of the pact. No step is skipped, the scenario still fails if it cannot strike one, and
every question of the search must still be answered over all the healthy sites.

**Test.** `./muster simulate fan-in-collapse --seed 7001 --seeds 4 --sites 60` gave up on three seeds, and now passes all four.
It takes minutes, so `./test` does not run it.

**Cost.** A seed whose rehearsal meets such a step takes longer.

**Attempt to break it.** The change to the scenario was read by someone who did not write it. It is as strict: only the search for a step is longer, every step must still be struck,
and every question must still cover all the healthy sites.
