# An empty answer hid its coverage

**Fixed.** A false all-clear. A model found it by reading the code and the manual.

**How it showed.** On the PostgreSQL port, a question selected `muster_missing()`, and two of three sites were missing. It had no rows, so pandas, which ignores notices, showed nothing amiss.

**Cause.** `CoverageColumns` adds its values to each row, and there was none.

**Fix.** If no row can tell of a lack that the question has asked about, the statement fails with `MU005`. The message has the coverage, the warnings and the ID, and `muster_manifest()` still means that answer. An empty answer that lacks nothing is empty as before, and so is one with `LIMIT 0`, by which tools learn the columns.

**Options that lost.** Neither was built. A row of NULLs beside the coverage is a row that the logs lack: `len(frame)` is 1, and an alert on any row fires. Failing every empty answer that lacks a site would turn the minimum coverage into 1 for look-ups, which in a large pact always lack one. A client that selects none of these columns has accepted that minimum, with rows or without.

**Test.** `PartialAnswersIT.anEmptyAnswerDoesNotHideTheCoverageThatWasAskedFor`, and `pythonsDriversAreToldWhatAnAnswerLacks` with pandas, SQLAlchemy, both psycopgs and asyncpg.

**Cost.** A dashboard with such a column shows an error where it showed "no data". As any error does, it makes a driver roll back.

**Attempt to break it.** It held for a model tester, with psycopg and asyncpg, and with answers that 0.4.0 had stored.
