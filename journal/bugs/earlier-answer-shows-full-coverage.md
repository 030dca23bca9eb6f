# A question over an earlier answer showed a full coverage

**Fixed.** A wrong answer. A model tester showed it at 4152a8b68.

**How it showed.** `SELECT *, muster_coverage(), muster_missing() FROM muster_answer('ID')` showed 1.0 and nobody, for an answer that covered half of the sites. Only `muster_warnings()` told.

**Cause.** `CoverageColumns` read the new answer's manifest alone.

**Fix.** A site is missing if any answer in the chain lacks it, and the share is of the sites that any of them was for. `AnswerChain` is the one walk through a chain, for these columns, the warning and the terms.

**Options that lost.** The warning names only 50 sites, so the port cannot read them from it. The least of the answers' shares is too high when they lack different sites.

**Test.** `PartialAnswersIT.aQuestionOverAnEarlierAnswerNamesTheSitesThatItLacked` and `theCoverageAndTheMinimumHoldThroughAChainOfAnswers`.

**Cost.** With one of those two columns, each answer of the chain is fetched once more, after the question. That was not timed.

**Attempt to break it.** It held for a model tester, with psycopg and asyncpg, and with answers that 0.4.0 had stored.
