# A stored answer was shown below the minimum coverage

**Fixed.** A broken promise. A model tester showed it at 4152a8b68.

**How it showed.** `SELECT * FROM muster_answer('ID')` gave the rows of an answer that covered less than `muster.min_coverage`. With one column named, the same statement was refused.

**Cause.** `PactQuestions.show` took the bare form for a fetch, and looked at no terms.

**Fix.** The minimum, the required sites, the lag and the checks hold there too, through the whole chain, if the client has set them. If one of them is in doubt, the fetch gets `MU004`. The default minimum does not hold, since an ID always fetches its answer, so `Settings` now tells 0.9 that was set from 0.9 that was not.

**The same kind.** `muster_answer()` without an ID worked only in the bare form, against the manual. It now works in any statement.

**Test.** `PartialAnswersIT.anEarlierAnswerBelowTheMinimumIsRefusedInEitherForm`, `theCoverageAndTheMinimumHoldThroughAChainOfAnswers` and `theLastAnswerCanBeBuiltOnThoughItsColumnsShareAName`.

**Cost.** Under such terms the answer is fetched twice. A `SET muster.min_coverage = 0.9` that is rolled back now leaves a doubt, like any other value.

**Attempt to break it.** It held for a model tester, with psycopg and asyncpg, and with answers that 0.4.0 had stored.
