# A ranking by several distinct counts overloads the reducers of its busiest sources

**Open.** Owed answer. The benchmark found it, in two runs of 768 real sites.

**How it shows.** One of the 420 steady questions was refused in both runs. It ranks sources by their distinct destinations over 19 minutes, also counts their ports and sites, and has no filter on the direction.
In the run that was traced, eight of its 32 reducers took 2 to 6 s for the second pass, and the others under 2. Holders were lost meanwhile, so that pass took 15 s, and a third had no time.

**Cause.** Sites send each combination of source, destination, port and site, and those are dealt by the source alone. `SplitDistinctAggregates` counts the columns apart only where groups are few, and `AggregatePlacer` deals by the counted value only then.
Sources are many, but a few have most of the combinations, and those are the ranking's leaders.

On a recorded cell, the largest partition had seven times its share, and 1.6 MB would go to one other cell. [That is more than an account holds at 3,000 sites](../fewer-reducers.md#one-question-that-does), so its cells would be `declined`. One reducer would also get 10 million rows. It has not run at that size.

**Why it is open.** The cure is to count each column apart, deal its rows by the source and the value, and add the counts in a further stage. For every grouping by source, that would send an ordinary source three times, and once more between reducers.
So it should be done only for a hint's leaders, or by the estimator's word on skew. Neither was built, for lack of time to measure it. No layout helps, since only a join's hot keys can be spread.

**Test.** `PlanShapeTest.noReducerGetsAllTheDestinationsOfABusySource`, which is expected to fail.
