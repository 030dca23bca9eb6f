# A root that stalls costs the answer

**Partly fixed.** Owed answer. No row is wrong. A model tester read it in the manual.

**How it showed.** A member took a query on as its root, answered probes, and said no more. Every question that it led was refused at its deadline.

**Cause.** The asking peer backed up only a root that had not taken the query on, or that asked for a backup itself.

**Fix.** A root gets a backup once it has been quiet for a third of the time, and at least 4 s, if it has given no news at all, or has said that it awaits no more sites. That does not hold where [the pact is crowded](../repeated-work.md).

**Test.** `MuteMemberTest.aRootThatTakesTheQueryOnAndSaysNoMoreCostsNoAnswer` and `norDoesOneThatNeverFinishesReducing`. `norDoesOneThatPretendsToAwaitSites` is expected to fail.

**Cost.** An honest pass whose last steps take over a third of its time runs twice. In two simulated surges that was 8 of 577 passes and 11 of 574.

**Still open.** A root that says that it awaits a few sites is believed. An honest one says the same for 15 s when one site of an idle pact is slow, and the asker cannot tell them apart without a second root.
A second root for all such passes was not built. Sites keep a contribution for 8 s, so each would scan again and charge the asker again, whenever one site is slow or a required one is down. It becomes cheap if the root must name the sites that it awaits, and the asker asks one of them.
A root that stalls on full machines, or late in a slow pass, also still costs the answer.
