# An earlier answer's intervals compare as text

**Open.** A wrong answer. A model tester showed it at 4152a8b68.

**How it showed.** `span > '5 minutes'` over `muster_answer('ID')` counted 8 rows of 166, with no warning.

**Cause.** `AnswerTable.typeOf` makes an interval a text, since a list has no such type.

**Likeliest fix.** Give lists that type, or have the binder cast the column back.

**Test.** `PartialAnswersIT.anEarlierAnswersIntervalsCompareByTheirLength`, which is expected to fail.
