# Following both ufw.log and kern.log stored every packet twice

**Fixed.** Wrong answer. It was found by an independent tester of followed files.

**How it showed.** Ubuntu writes each of ufw's lines to both files. With a source for each, 200 packets gave 400 rows, and nothing was
reported.

**Cause.** [An earlier fix](two-sources-shared-a-first-line.md) made any two sources two devices, since Proxmox nodes write equal lines for
a broadcast.

**Fix.** That fix is undone for lines that only one device would write: those that name their host, tell of flows, or have times finer than
a second (`Opening.isOfOneDevice`). The two sources then share one log, and `source_failing` names the other file.

**Test.** `ChangedFilesTest.aHostWritesEachLineToTwoFollowedFiles`, which fails without the fix.

**Cost.** Reasoned: two such files that begin alike and then differ [are taken for one again](two-sources-shared-a-first-line.md), which is
reported.
