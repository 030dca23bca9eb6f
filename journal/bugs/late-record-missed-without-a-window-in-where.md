# A late record was missed if a standing question's window was only in HAVING or FILTER

**Fixed.** Wrong answer. An independent model tester found it while trying to break [the fix for late records](standing-question-missed-late-records.md).

**How it showed.** With `HAVING min(ts) > now() - INTERVAL '6 seconds'`, a record that came 12 seconds late gave no event.

**Cause.** A site told of late records only if a scan had a start.

**Fix.** It tells every tick that asks, which those of a question with `now()` do.

**Test.** `StandingQuestionsIT.itDoesSoIfTheWindowIsOnlyInHaving`.

**Cost.** Such a question reads records of any age, so an import of old logs has all its remembered ticks asked again, and earlier ones reported as `skipped`.
