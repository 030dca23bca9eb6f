# One lying reducer got an honest site left out, or the question refused

**Fixed.** Security. It was F1 in the review of f9e5d496.

**How it showed.** `./muster simulate hostile-member` failed 11 of 1,100 seeds, and 4 of 40 at eight sites. The manifest blamed the victim.

**Cause.** When a reducer signed for another block than an aggregator had, the root dismissed both for the rest of the query. In a small pact that aggregator could be the only one that its cell had.

**Fix.** The root dismisses the reducer, and the aggregator only once reducers at two different sites have contradicted it. Never dismissing it would let a lying aggregator wear out all the reducers.

**Test.** `ScenariosTest.aLyingReducerCostsNoHonestSite`, whose three seeds failed at f9e5d496.

**Cost.** An aggregator that does lie costs a query two rounds and two honest reducers, where it cost one of each.

**Attempt to break it.** `./muster simulate hostile-member` passed 140 runs at 8 to 40 sites, of which 60 had eight sites. At four sites, which is below the scenario's range,
38 of 60 seeds fail, and the same ones fail at f9e5d496. Its checks assume a pact that reaches its coverage without the liar, and that is large enough to keep rows from the asker.
