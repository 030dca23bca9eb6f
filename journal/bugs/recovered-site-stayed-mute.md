# A site whose engine worked again was still taken for mute

**Fixed.** Owed answer. `MuteMemberTest` found it, after changes that did not touch `Stragglers`.

**How it showed.** A site's engine hung, and recovered while nobody was asking. Twenty seconds later, the first two questions covered 19 of 20 sites.

**Cause.** A trial lasted for one collection, and only a question that went on without the site began another. So in a quiet pact the verdict outlived the fault. Why the test had passed before was not traced.

**Fix.** `Stragglers`, which [the last call](../the-last-call.md) has since replaced, renews the trial until the site replies or leaves the pact. A renewed trial lasts at least 15 s, so that a slow engine can finish it.

**Test.** `MuteMemberTest.aSiteWhoseEngineWorksAgainIsAwaitedAtOnce`.

**Cost.** Each aggregator that a site has missed keeps one request, and repeats it at most every 15 s until the site replies. If the trial's own job stays hung, a recovery is noticed only by the next trial.
