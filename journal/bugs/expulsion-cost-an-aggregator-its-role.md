# An expulsion cost an honest aggregator its role for the whole query

**Fixed.** A needless refusal.

**How it showed.** Of the new seeds 90000 to 90199 of `mixed`, which took 7.5 s of CPU each, one failed. Seed 90052 refused a question while nine of ten sites were healthy.

**Cause.** The tenth was expelled just after it had contributed. The checkers no longer had its key, so they could not confirm the seal, and the root dismissed the aggregator.
The cell's only other member was the asking peer, to which no site gives its rows.

**Fix.** If the unconfirmed seals cover a site that has left, and nothing is proved wrong, the aggregator may have the role again. It has that excuse once, since a liar could name such a site in every seal.

**Test.** That seed, in `ScenariosTest`, and `RoleScriptsTest.anAggregatorThatCoversADepartedSiteIsExcusedOnlyOnce`.

**What remains.** A root that has heard both verdicts, and not yet of the departure, still dismisses the aggregator. No seed has shown that.
