# An nfdump record lost its reply if that was as large as the request

**Fixed.** Lost data. It was K15 in the review of f9e5d496.

**How it showed.** A ping with 336 bytes each way gave one row, and the summary said that nothing had been skipped.

**Cause.** Some exporters repeat the "in" counters as the "out" counters. The parser assumed that of every record in which
they were equal.

**Fix.** The record cannot tell which it is, so it is reported as `ambiguous`, with the advice to give `--two-way`. That
option stores the replies. They are kept as a log of their own, so a second import with the option adds them and nothing
else.

**Test.** `ImporterTest.aReplyAsLargeAsItsRequestIsReportedAndCanBeAdded`, which fails without the fix.

**Cost.** One more option. Records that do repeat their counters are reported too.

**Attempt to break it.** Only the changed case in `lines.txt` was checked. It expects the same row as before and the new report,
so it is stricter.
