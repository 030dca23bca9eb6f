# A stored answer is shown below the minimum coverage

**Open.** A broken promise. A model tester showed it at 4152a8b68.

**How it showed.** `SELECT * FROM muster_answer('ID')` gave the rows of an answer that covered less than `muster.min_coverage`. With one column named, the same statement was refused.

**Cause.** `PactQuestions.show` takes the bare form for a fetch, and looks at no terms.

**Likeliest fix.** Apply `AnswerBasis.refusalUnder` there too, at least to terms that the session has set. An ID must still fetch its answer under the defaults.

**Test.** `PartialAnswersIT.anEarlierAnswerBelowTheMinimumIsRefusedInEitherForm`, which is expected to fail.
