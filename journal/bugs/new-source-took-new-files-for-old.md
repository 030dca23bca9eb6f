# A new source took files that had been written since its start for old archives

**Fixed.** Lost data. It was found by an independent tester of the connectors.

**How it showed.** A source's file did not exist yet, or the store's disk was full. The log was rotated before the source had stored
anything, and that file was never read. Nothing was reported.

**Cause.** The source decided anew at each attempt which archives had been there before it.

**Fix.** It commits the time since which it has awaited its file, and leaves alone only older archives. While the disk is full, it keeps its
first decision in memory.

**Test.** `ChangedFilesTest.aFileThatIsAwaitedIsWrittenAndRotatedWhileThePeerIsDown`, which fails without the fix.

**Cost.** Reasoned: one lasting line of the ledger for a source whose file was missing. A source that could never write anything begins anew
after a restart.

**Attempt to break it**, by an independent tester, on eaffaa10. A source's file was awaited, and was then written, rotated twice and compressed while the peer
was down. All 100 lines were stored, where 04c164d5 stored none.
