# A site without limits is declined by the others

**Fixed.** A needless refusal. A model tester showed it at 4152a8b68.

**How it showed.** A site with `unlimited = true` asked three questions with `HAVING`, each with an answer of one row. Both other sites declined each. Under the default policy it got all three answers.

**Cause.** `Peer` decides by its own policy whether `PeerQuestions` announces an answer's rows.

**Fix.** Every peer announces them. To ask again only after a decline lost on paper: a site with few rows does not decline, but charges for all of them, and an answer that meets its coverage is stored with its sites declined.

**Test.** `OthersBudgetsIT.aSiteWithoutLimitsGetsAShortAnswerFromTheOthers`, which had been expected to fail.

**Cost.** In a pact without any limits, as under the default policy, an answer that is longer than its peer guessed is now computed twice. That is one with `HAVING` or a join, no small `LIMIT`, and over 100 rows.
