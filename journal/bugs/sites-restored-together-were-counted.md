# Sites that were all restored from backups were counted without their batches

**Fixed.** Lost data. It was found by an independent tester of the copies.

**How it showed.** Three sites lost their state folders together, and were restored from older backups. None was `recovering`, and an answer had 30 of their 3,030 acknowledged rows.

**Cause.** A backup holds the site's notes of others, so each vouched for the rest with old notes. The marks beside the keys had survived, but got a note only when a batch missed its quorum.

**Fix.** A site writes its note to the marks for every batch that it acknowledges, or that an answer counts. It does not wait for that write.
A site whose marks are gone, or were copied back, learns that from its [anchor](older-disk-counted-without-its-batches.md), and then vouches for nobody.
The backups of f9e5d496 know no anchor, so `muster restore` also leaves a file, `.restored`, which has the same effect until the peer has checked its disk.
A tool that skips unchanged files, such as `rsync -a`, leaves the anchor alone. So the marks also hold a `Tripwire`, a file that the peer writes at its start and after each write of its marks, its roster or its notes.
That gives the file equal times of modification and of change. Such a tool must put it back, and the copy's times differ. A peer that finds them different changes its anchor, and so knows that it was put back.
A rollback by LVM or ZFS keeps even those times, but not the machine's memory, as an independent model auditor of the known faults saw. So `FolderMemory` keeps each mark's digest in `/dev/shm`, and a mark that differs changes the anchor too.
It expects only what has been synced. An unsynced counter would be simpler, but a volume that is detached uncleanly would lose that and raise a false alarm.

**Test.** `RecoveryTest.theMarksShowTheLossWhenEveryStateFolderGoesBack`, which fails without the fix. So does `aPactThatIsRestoredOnNewMachinesIsNotCountedUnasked`, and so does `aPactThatIsRestoredFromBackupsOfAnEarlierReleaseIsNotCountedUnasked`.
`TripwireTest` fails without the tripwire, and with `RolledBackVolumesIT` without the memory. Hard links play the snapshot there; no real volume was rolled back.

**Cost.** Reasoned: one more signature and one small synced write for each such batch, on the disk that holds the key. The tripwire adds a change of one inode, without a sync, after each write that it covers, on a thread of its own. At first the writer made that change, and so [waited for the key's disk](stalled-key-disk-stopped-all-writes.md). The memory adds a read and two links in memory to each mark, and no sync. A site that is restored when nobody has a note of it, such as the only member on a new machine, needs `muster site accept-loss`.

**What was left then.** If all the sites of a pact are put back together from images of their file systems and rebooted, they are counted without the batches that came after the backup, and nothing reports it. A tool that skips unchanged files and does not keep the times of the others, such as `rsync -rc`, counts as an image if a reboot follows. Restore with `muster restore`, `cp -a` or `rsync -a`.

**Attempt to break it**, by an independent tester, on c2c25f2e. Five real peers were all killed twice while they took in batches, and the new marks raised no
false alarm. But a mark that went back with its machine cleared a site whose witnesses had lost their disks.

**Another attempt**, by a further independent tester. On a27610ec, three sites that were restored together were all `recovering` if their marks had survived.
Restored onto new machines, none was, and an answer had 30 of their 3,030 acknowledged rows.

**A third attempt**, by an independent tester of the anchor, on 57565583. Three sites were put back with `rsync -a --delete`, which skips the anchor since it never changes. An answer had 30 of their 3,030 acknowledged rows. The tripwire mends that.

**Why no wait closes that.** In one history a pact loses power and restarts. In the other it goes on, and every machine is later set back to an image of that moment. Every byte on every machine is the same, and the first pact must become ready unaided.
A tool that keeps no times writes the tripwire as the peer does, so this method cannot tell them apart either.
Only something outside the disks could. A clock cannot, since a power cut may last as long. A counter in hardware could, but a virtual machine's is part of its image, and no site can be required to have one.

**Another attempt**, by an independent tester, on 57565583. In pacts of one, two and three, a site that was restored from a complete backup was counted unasked,
and answered six analysts at once. When all sites of the larger pacts were restored together they stayed out of answers, as intended. So did an only member
whose backup lacked a batch.

**Another attempt**, by an independent tester of the witnesses. On b5c96270, pacts of two and three that were backed up while paused, put back with `rsync -ac
--inplace` and restarted in stages were all recovering, and five power cuts, shifted clocks and full disks raised no false alarm. But a pact's only member that
was put back with `cp -a` or `rsync -a` was counted with 10 of its 1,010 rows, and a stall of the disk with the marks stopped every write of the protocol to the
state's disk, because those waited for the tripwire.

**Attempt to break it**, by an independent model tester of the fixes. A plain rollback of an ext4 image was noticed, but not if nothing had been written since the boot. A file is now also remembered when it is read: `TripwireTest.aRollbackIsNoticedThoughNothingWasWrittenSinceTheReboot`. A container with a fresh `/dev/shm` is like a rebooted machine.

**Verdict of an independent model reader.** The proof holds: no machine of the pact has a byte from after the images. The only way to ask is to hold every pact for its operators after each common loss of power.
Some hypervisors can tell a guest that it was restored. That would narrow the bug, and was not tried, since no virtual machine was at hand.

**The last fix** is [the rule for reboots](../a-reboot-may-be-an-image.md). Such a pact comes back by itself, and every site has a gap without a start: `RecoveryTest.aPactThatIsSetBackToImagesComesBackWithGapsThatHaveNoStart`, and `RebootsIT` on real peers.
