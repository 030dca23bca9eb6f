# Sites that were all restored from backups were counted without their batches

**Partly fixed.** Lost data. It was found by an independent tester of the copies.

**How it showed.** Three sites lost their state folders together, and were restored from older backups. None was `recovering`, and an answer had 30 of their 3,030 acknowledged rows.

**Cause.** A backup holds the site's notes of others, so each vouched for the rest with old notes. The marks beside the keys had survived, but got a note only when a batch missed its quorum.

**Fix.** A site writes its note to the marks for every batch that it acknowledges, or that an answer counts. It does not wait for that write.
A site whose marks are gone, or were copied back, learns that from its [anchor](older-disk-counted-without-its-batches.md), and then vouches for nobody.
The backups of f9e5d496 know no anchor, so `muster restore` also leaves a file, `.restored`, which has the same effect until the peer has checked its disk.

**Test.** `RecoveryTest.theMarksShowTheLossWhenEveryStateFolderGoesBack`, which fails without the fix. So does `aPactThatIsRestoredOnNewMachinesIsNotCountedUnasked`, and so does `aPactThatIsRestoredFromBackupsOfAnEarlierReleaseIsNotCountedUnasked`.

**Cost.** Reasoned: one more signature and one small synced write for each such batch, on the disk that holds the key. A site that is restored when nobody has a note of it, such as the only member on a new machine, needs `muster site accept-loss`.

**Still open.** If all the sites of a pact are put back together, from images of their file systems or by a tool that skips unchanged files, such as `rsync -a`, they are counted without the batches that came after the backup, and nothing reports it. Restore with `muster restore`, or give rsync `--ignore-times`.

**Attempt to break it**, by an independent tester, on c2c25f2e. Five real peers were all killed twice while they took in batches, and the new marks raised no
false alarm. But a mark that went back with its machine cleared a site whose witnesses had lost their disks.

**Another attempt**, by a further independent tester. On a27610ec, three sites that were restored together were all `recovering` if their marks had survived.
Restored onto new machines, none was, and an answer had 30 of their 3,030 acknowledged rows.

**A third attempt**, by an independent tester of the anchor, on 57565583. Three sites were put back with `rsync -a --delete`, which skips the anchor since it never changes. An answer had 30 of their 3,030 acknowledged rows.
`RecoveryTest.aPactThatIsPutBackAroundItsAnchorsIsNotCountedUnasked` shows it with images, since the simulated disk has one stamp for all its files.

**Left to try.** For images [nothing can be done](older-disk-counted-without-its-batches.md), but rsync does replace the site's note among the marks. That file is then born after its time of modification, which one that the peer wrote never is.
The site could take that as it takes a changed anchor, and write the note anew after its check. This has not been tried. It needs a file system that records birth times, must raise no alarm when a clock is set back, and needs a stamp for each file in the test.

**Another attempt**, by an independent tester, on 57565583. In pacts of one, two and three, a site that was restored from a complete backup was counted unasked,
and answered six analysts at once. When all sites of the larger pacts were restored together they stayed out of answers, as intended. So did an only member
whose backup lacked a batch.
