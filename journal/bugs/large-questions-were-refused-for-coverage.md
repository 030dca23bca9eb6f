# A wide grouping, and many joins with one list, were refused for coverage

**Fixed.** Owed answer. An independent model tester's scripts showed it, once [these](wide-grouping-ended-every-site.md) [two](joins-with-one-list-ended-every-site.md) questions no longer ended peers.

Both got a 503, "Only 0 of 2 sites were reached", from an idle pact. That advises asking again, which could never help.

| cause | fix |
| --- | --- |
| A grouping was split only above 4,096 groups. 2,000 groups of 1,500 sums passed to DuckDB instead, in one lane after another | It is also split above 131,072 values |
| A job held the index of each filtered list until its end, with all that had led to it | A join that has its result gives the index back, unless it is among the first 4 MB |
| The asker's estimate held a sample for each column of each exchange, about 150 MB, and rang a small peer's alarm | Wide plans are estimated from thinner samples |
| Too little memory in the last lane looked like any fault of a site | Sites and roles say so. If the terms need those sites, or no reducer is left, the question fails with a 422. A small site that the terms can spare is missing, as before |

The grouping is now answered at 3g, in 13 s, and gets the 422 at 1364m, after 4 s. The 95 joins are answered at 1364m, in 11 s. Each is one run.

**Tests.** `CrowdedPeerIT.aWideGroupingIsAnsweredOrToldThatItIsTooLarge` and `eachUseOfAListIsCounted`.

**Cost.** Estimates of plans with over about 15 exchanges or 300 columns are rougher. In a large pact a role tries peer after peer, so its 422 can take until the deadline.
A site of 0.2.0 does not say why it failed, so its questions still get the 503.

**Attempt to break it**, by an independent model tester of the fixes. Ten filtered joins with a list of 100,000 rows were exact. The 422 was not tried.
