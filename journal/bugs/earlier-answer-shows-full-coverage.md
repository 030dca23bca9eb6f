# A question over an earlier answer shows a full coverage

**Open.** A wrong answer. A model tester showed it at 4152a8b68.

**How it showed.** `SELECT *, muster_coverage(), muster_missing() FROM muster_answer('ID')` showed 1.0 and nobody, for an answer that covered half of the sites. Only `muster_warnings()` told.

**Cause.** `CoverageColumns` reads the new answer's manifest alone.

**Likeliest fix.** Count a site as missing if any answer in the chain lacks it.

**Test.** `PartialAnswersIT.aQuestionOverAnEarlierAnswerNamesTheSitesThatItLacked`, which is expected to fail.
