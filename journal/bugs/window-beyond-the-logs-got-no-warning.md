# A window far beyond the logs got no warning

**Fixed.** Wrong answer. An independent model tester of the clients found it, at 6c7137c4.

**How it showed.** With one day of logs, a bound of `INTERVAL '1 month'`, of a date or of local times gave 0 without `partial_window`. So
did a plain bound beside a subquery without one.

**Cause.** A bound that could not be read counted as none, and one scan without a bound dropped the warning for all.

**Fix.** Each scan is judged alone. A condition on time that cannot be read counts as all time, so no way of writing one can hide the
warning.

**Test.** `WarningsIT.anEmptyAnswerHasJustTheWarningThatExplainsIt`.

**Cost.** `ts::date = current_date` warns though the logs span it. The message says why, and a plain bound beside it ends that.
