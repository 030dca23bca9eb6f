# A root that stalls costs the answer

**Partly fixed.** Owed answer. No row is wrong. A model tester read it in the manual.

**How it showed.** A member took a query on as its root, answered probes, and said no more. Every question that it led was refused at its deadline.

**Cause.** The asking peer backed up only a root that had not taken the query on, or that asked for a backup itself.

**Fix.** A root gets a backup once it has been quiet for a third of the time, and at least 4 s, if it has given no news at all. That does not hold where [the pact is crowded](../repeated-work.md).

**Test.** `MuteMemberTest.aRootThatTakesTheQueryOnAndSaysNoMoreCostsNoAnswer`. `norDoesOneThatNeverFinishesReducing` and `norDoesOneThatPretendsToAwaitSites` are expected to fail.

**Cost.** None is known, since an honest root has news within a fifth of the time.

**A half that was undone.** At a778092d1 a root also got a backup if it was quiet after saying that it awaited no more sites. That repeated 2% of a simulated surge's passes, which seemed cheap.
A model tester then showed it on honest roots in an idle pact, with a thin link between two cells or a long join. The backup was quiet for the same reason and got one too, and each site charged the question two or three times. Four of six long joins had further roots, and none of those was answered. That is worse than the old bug, which takes a faulty member.

**Still open.** A root that says that it is reducing, or that it awaits a few sites, is believed. An honest one says the same for 15 s when one site of an idle pact is slow, and the asker cannot tell them apart without a second root.
A second root for all such passes was not built. Sites keep a contribution for 8 s, so each would scan again and charge the asker again, whenever one site is slow or a required one is down. It becomes cheap if the root must name the sites that it awaits, and the asker asks one of them.
A root that stalls on full machines, or late in a slow pass, also still costs the answer.
