# A disk that was restored while its peer ran was never noticed

**Fixed.** Lost data. It was S4 in the review of f9e5d496.

**How it showed.** The site was counted without three acknowledged batches, and later gave two answers from one snapshot. After `rm -r
state`, a running peer acknowledged batches into the deleted files.

**Cause.** A reopening published whatever head it found, and made a new store if there was none. Nothing checked that the folder still named
the open files.

**Fix.** A reopening makes no new store, takes the folder's locks again, and requires the published head, by sequence, chain and retention
mark. Otherwise the store refuses everything until the peer restarts, and the site is missing as `recovering`, with the problem
`store_damaged`. After the restart, the witnesses tell it of the loss. `OpenFiles` compares the files with those that are open, before each
piece of work and after each commit. It also syncs the name of every new write-ahead log, which trimming and retention had left out.

**Test.** `DamagedStoreTest.aStoreThatIsReplacedByOneWithoutItsBatchesIsNotUsed`, `aStoreWhoseFolderIsAwayTakesNoBatchUntilItIsBack` and
`aLogThatIsDeletedUnderTheStoreCostsNoBatch`.

**Cost.** Reasoned. A batch takes four more calls of `stat`, and two reads of 12 kB. A site whose store went back needs a restart.

**Attempt to break it.** Another database was written over the open file, as `cp` does. Questions were then answered from it until
the next batch or tidying, for up to a minute. A reading now compares the file's headers when it ends, which takes one read of 12
kB (`DamagedStoreTest.aQuestionGetsNoRowsFromAFileThatWasWrittenOver`, which fails without that).
