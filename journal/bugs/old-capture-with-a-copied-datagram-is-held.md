# A capture with a repeated datagram that 0.2.0 imported is held when it is imported again

**Open.** Needless held records, with a gap and exit 1. An independent model tester of the fixes found it.

**How it shows.** All 20 records of an unchanged capture or raw IPFIX file are held, where the file should be skipped. Raw sFlow reports other values. `--replace` refuses, so the row that 0.2.0 doubled stays.

**Cause**, by reading. A site knows a file's records by their numbers. Release 0.2.0 numbered a copy's records too, and [the copy is now skipped](datagram-delivered-twice-counted-twice.md) unread, so all later numbers differ.

**Tried.** No fix has been built. A copy would have to take as many numbers as its first delivery did, which is not known while that awaits a template.
The skipping stays, since without it every such import counts twice, unannounced.

**Test.** `OverlappingImportsTest.aCopiedDatagramKeepsTheNumbersThatTheLastReleaseGaveIt` is expected to fail.
