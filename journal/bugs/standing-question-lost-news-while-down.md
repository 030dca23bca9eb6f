# A standing question lost the news from its peer's downtime

**Fixed.** Lost alerts. An independent model auditor of the known faults found it, at 6c7137c4. 3acf31bf has it too.

**How it showed.** A scan entered and left the question's window while the peer was stopped. No event followed, and no problem, though the rows were still there.

**Cause.** A start repeated only the one tick that had been due. The others were dropped in silence, as were those of a stalled peer and of a paused question.

**Fix.** `Backlog` asks each missed tick in order, as of its own time, and its place outlasts a crash. Beyond 30 in a row, or an hour back, it posts `unanswered` with the code `skipped` and the span.
Stepping by the window's length would take fewer ticks, but a threshold over a sliding window can be met between two such steps, and not every window can be read from the SQL.

**Test.** `StandingQuestionTest.newsThatCameAndWentWhileThePeerWasDownOrStalledIsReported`, and `ticksThatAreNotMadeUpAreReportedAsSkipped`.

**Cost.** Up to 30 questions after an outage, which the present tick waits for. They use budget that the outage left unused.

**Attempt to break it.** A question that began to fail during the downtime [reported only `skipped`](skipped-ticks-hid-a-failure.md).
