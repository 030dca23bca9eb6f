# After one heavy question, a healthy site was left out of a light one

**Open.** Owed answer. An independent model tester of the core found it, at 6c7137c4.

**How it showed.** The largest site missed one heavy question. Half a minute later, a question for which it needed 4 s of the 20 was answered after 0.7 s, with the site `late`.

**Cause.** A site is taken for mute after two misses. After the first it was tried with the same heavy question, which supplied the second. Nothing tried it again until a question had gone on without it.

**What was tried, and taken back.** The trial is an empty group of deltas, which passes through the site's engine and costs nothing. It stays open until the site replies. A first version cancelled and repeated it, which kept a very slow engine busy with trials for ever. A peer of 0.2.0 replies to it too, though without asking its engine.

**Test.** `MuteMemberTest.aSiteThatMissedHeavyQuestionsIsAwaitedByTheNextLightOne`.

**Cost.** A site whose engine runs, but is too slow for every question, is waited for by each of them.

**Why it was taken back.** With trials that were cancelled and repeated, a site that is too slow for short deadlines was not awaited by long ones. With one trial kept open (1ff335895), three other cases of `MuteMemberTest` failed. Neither cause was traced.
