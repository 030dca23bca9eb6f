# An empty answer hides its coverage

**Open.** A false all-clear. A model found it by reading the code and the manual.

**How it shows.** On the PostgreSQL port, a question selects `muster_missing()`, and two of three sites are missing. It has no rows, so a client that ignores notices sees nothing amiss.

**Cause.** `CoverageColumns` adds its values to each row, and there is none.

**Likeliest fix.** Fail a question that selects these columns, if it has no rows and its answer lacks a site or has a warning.

**Test.** `PartialAnswersIT.anEmptyAnswerDoesNotHideTheCoverageThatWasAskedFor`, which is expected to fail.
