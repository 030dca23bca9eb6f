# A lying root reversed a ranking of two passes

**Fixed.** Wrong answer. A model tester found it, in an attempt to break [the checking of every step](one-liar-changed-large-answers.md).

**How it showed.** One patched peer among four reversed the rows of the last stage. Asked for the ten sources with the most bytes, the pact put the tenth first in 10 of 10 answers, each with all its steps checked. In one pass the same lie was caught.

**Cause.** A checker accepts the rows in any order unless the plan sorts them. `AnswerRows` looked for the sort below projections and filters. In a second pass the proof reads the leaders too, so the sort is a shared relation, and the result only names it.

**Fix.** It follows shared relations.

**Test.** `AnswerRowsTest.theOrderCountsIfTheSortedRowsAreShared`. With the same liar, real peers now give only right answers, and name it.

**Cost.** None.
