# After one heavy question, a healthy site was left out of a light one

**Fixed.** Owed answer. An independent model tester of the core found it, at 6c7137c4.

**How it showed.** The largest site missed one heavy question. Half a minute later, a question for which it needed 4 s of the 20 was answered after 0.7 s, with the site `late`.

**Cause.** A site is taken for mute after two misses. After the first it was tried with the same heavy question, which supplied the second. Nothing tried it again until a question had gone on without it.

**Fix.** The request says that it is a trial. The site then gives its engine an empty job, and replies when that is done. So a trial also no longer keeps a site at work on a question that has ended.

**What failed.** Two earlier versions sent an empty group of deltas, and broke other cases of `MuteMemberTest`. One cancelled and repeated the call, which kept a very slow engine busy with trials. The other (1ff335895) kept one call open, and its failures were not traced.
Now the job ends with its call, and the trial's timing is what it always was.

**Test.** `MuteMemberTest.aSiteThatMissedHeavyQuestionsIsAwaitedByTheNextLightOne`.

**Cost.** A site whose engine runs, but whose scans are too slow for every question, is waited for by each of them. A site of 0.2.0 ignores the new field, and is tried as before.
