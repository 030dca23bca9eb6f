# Three checkers with failing engines stopped a step for good

**Fixed.** Owed answer. No row was wrong. A model found it with seed 271 of `simulate mixed`. [Six seeds of an earlier sweep](../promises-with-the-line.md#2000-new-seeds) had the same refusal. Four of them pass now, though their draws have changed, and two fail [for another reason](last-check-misses-the-deadline.md).

**How it showed.** 49 of 73 sites were healthy, and a question was refused at its deadline with "The query could not be finished". Every block had been reduced, and every fault had been repaired nine seconds before.

**Cause.** A checker that resigns counts against its step, since the holder may have brought that about. Three members of one cell resigned, because their engines failed, and two others confirmed the step. Two rules then left the root with nothing to do.

- It appointed no further checker once more than two counted against a step, though four confirmations would have outvoted them.
- It gave the holder one backup. That fell on one of the three, which resigned too, and was never replaced.

**Fix.** Once any checker has confirmed a step, those that resigned no longer count towards the bound on appointments. They still count in the vote, so the step needs as many confirmations as before. A backup that is lost is replaced.

Not counting a resignation in the vote was not built. A holder can make an honest checker resign, by filling its store, and could then go through the line to an accomplice.

**Test.** `FailingCheckersTest`, where 6 of 28 and 12 of 27 questions were refused.

**Cost.** With three such members, a step is checked four times.

**Wrong guess.** The earlier sweep blamed expulsions, and this seed has eleven. Printing the root's trackers at its deadline showed the cause at once, where the frames had not.

**Attempt to break it.** With three cell-mates unable to write, a model tester got 24 of 24 answers, with every step checked. That those sites resigned was not confirmed.
