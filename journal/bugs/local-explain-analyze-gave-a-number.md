# A local `EXPLAIN ANALYZE` gave a bare number

**Fixed.** Wrong answer. An independent model tester of the clients found it, at 6c7137c4.

**How it showed.** Its one row was the number of the question's rows.

**Cause.** The root writes the report, and a local question has no root.

**Fix.** It is rejected, with the advice to ask the site by name.

**Test.** `DoubtfulTestsTest.aLocalQuestionCannotBeAnalyzed`.

**Cost.** None.
