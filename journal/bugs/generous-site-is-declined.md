# A site without limits is declined by the others

**Open.** A needless refusal. A model tester showed it at 4152a8b68.

**How it showed.** A site with `unlimited = true` asked three questions with `HAVING`, each with an answer of one row. Both other sites declined each. Under the default policy it got all three answers.

**Cause.** `Peer` decides by its own policy whether `PeerQuestions` announces an answer's rows.

**Likeliest fix.** Always announce them, or ask again with a number after such a decline.

**Test.** `OthersBudgetsIT.aSiteWithoutLimitsGetsAShortAnswerFromTheOthers`, which is expected to fail.
