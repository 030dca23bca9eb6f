# A capture with a repeated datagram that 0.2.0 imported was held when it was imported again

**Fixed.** Needless held records, with a gap and exit 1. An independent model tester of the fixes found it.

**How it showed.** All 20 records of an unchanged capture or raw IPFIX file were held, where the file should be skipped. Raw sFlow reported other values.

**Cause.** A site knows a file's records by their numbers. Release 0.2.0 numbered a copy's records too, and [the copy was now skipped](datagram-delivered-twice-counted-twice.md) unread, so all later numbers differed.

**Fix.** A file's copy is read, and waits for templates and options as its original does. Its records take their numbers and give no rows, and nothing is learned from it.

**Test.** `CopiedDatagramsTest.inAFileACopyKeepsItsPlace` and `OverlappingImportsTest.aCopiedDatagramKeepsTheNumbersThatTheLastReleaseGaveIt`.

**Cost.** A malformed record in a copy is reported twice. The row that 0.2.0 doubled stays until that import is undone and run again.

**Checked.** An independent model tester found repeated and grown imports right after an upgrade.
