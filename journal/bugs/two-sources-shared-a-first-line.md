# Two followed files that began with one equal line each lost half of their lines

**Fixed.** Lost data. It was found by an independent tester of the connectors.

**How it showed.** Two Proxmox nodes' logs both began with a broadcast, which the nodes log in the same words. Of 300 later lines each, 121
and 174 were stored. A problem was raised.

**Cause.** A log was known only by its first records, so both sources moved one bookmark, and each took its file for one that had lost its
end.

**Fix.** A log's progress names the source that follows it (`SourceLogs`). Another source takes it for its own only if both paths lead to
one file, or if the log's last line has left that source's file and is in its own.

**Test.** `ChangedFilesTest.twoSourcesBeginWithTheSameLines`, which fails without the fix, and `aFilePassesFromOneSourceToAnother`.

**Cost.** Reasoned: each line of the ledger for a followed file has its path. If two sources follow a file and a running copy of it, they
now count as two devices.
