# Sites that were all restored from backups were counted without their batches

**Fixed.** Lost data. It was found by an independent tester of the copies.

**How it showed.** Three sites lost their state folders together, and were restored from older backups. None was `recovering`, and an answer had 30 of their 3,030 acknowledged rows.

**Cause.** A backup holds the site's notes of others, so each vouched for the rest with old notes. The marks beside the keys had survived, but got a note only when a batch missed its quorum.

**Fix.** A site writes its note to the marks for every batch that it acknowledges, or that an answer counts. It does not wait for that write.
A site whose marks are gone, or were copied back, learns that from its [anchor](older-disk-counted-without-its-batches.md), and then vouches for nobody.
The backups of f9e5d496 know no anchor, so `muster restore` also leaves a file, `.restored`, which has the same effect until the peer has checked its disk.

**Test.** `RecoveryTest.theMarksShowTheLossWhenEveryStateFolderGoesBack`, which fails without the fix. So does `aPactThatIsRestoredOnNewMachinesIsNotCountedUnasked`, and so does `aPactThatIsRestoredFromBackupsOfAnEarlierReleaseIsNotCountedUnasked`.

**Cost.** Reasoned: one more signature and one small synced write for each such batch, on the disk that holds the key. A site that is restored when nobody has a note of it, such as the only member on a new machine, needs `muster site accept-loss`.

Machines that are set back to images of their file systems remain [a known issue](older-disk-counted-without-its-batches.md).

**Attempt to break it**, by an independent tester, on c2c25f2e. Five real peers were all killed twice while they took in batches, and the new marks raised no
false alarm. But a mark that went back with its machine cleared a site whose witnesses had lost their disks.

**Another attempt**, by a further independent tester. On a27610ec, three sites that were restored together were all `recovering` if their marks had survived.
Restored onto new machines, none was, and an answer had 30 of their 3,030 acknowledged rows.
