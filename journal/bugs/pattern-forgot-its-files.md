# A pattern lost the files that were rotated while the peer was down

**Fixed.** Lost data. An independent model tester of the connectors found it, at 6c7137c4.

**How it showed.** Under `*.log`, three layouts each lost 100 lines with no gap: yesterday's file was gzipped, logrotate ran without
`create`, and a new device's first file was made and rotated.

**Cause.** Which names had fitted was kept only in memory, so a name that had gone got no follower. A new name took all its rotations for
old archives.

**Fix.** The pattern commits its names, and when it was first followed. A newer rotation is read, even if its log was never seen. See [the
design](../patterns.md).

**Test.** `PatternFollowerTest.filesThatWereMadeAndRotatedDuringAStopAreRead`, `noHistoryWithoutADeletionLosesALineOrLeavesAGap` and
`theBookmarksOfTheLastReleaseAreTakenOver`.

**Cost.** One more batch whenever a name comes or goes. A file that is deleted while the peer is down leaves a gap, even if it had not
grown.
