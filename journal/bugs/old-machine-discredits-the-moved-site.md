# The old machine of a moved site can put the real site out of answers, just before it stops

**Partly fixed.** Owed answer. It was found by an independent tester of the store, as a gap in the fix of [two-peers-with-one-key](two-peers-with-one-key.md). Before that fix, the old peer did the same harm and did not stop.

**How it showed.** A site that follows a firewall's log moved by backup, restore and `muster site move`. The old machine rebooted, and its peer stored a few new lines at once. It then found the real site and exited, as it should.
But the real site reported that its disk had lost a batch, and every answer named it as `recovering`.

**Cause.** `Peer` starts its sources and its protocol without waiting for `OwnAddress`. The old peer's first dial reaches itself, because its roster has the old address. Until it learns of the move, `Recovery` leaves signed notes of its own batches at the witnesses.
The real site finds a note of a batch that it does not hold, and takes that for a loss.

**Fix.** A starting peer sends no note of its own accord until its roster has caught up and its first dial of the address listed there has ended. The old machine finds the real site in that time, and stops.
A batch that a client waits for is noted all the same, since its loss must show. So are a source's batches after ten seconds, which is as long as they may wait in a running site.

**Test.** `RecoveryTest.norDoesAnOldMachineThatStoresABatchBeforeItYields`, which fails without the fix, `aPeerThatMayYieldStillHasBatchesNotedThatAreAcknowledgedOrOld` and `NettyTransportTest.aPeerFindsOutWhetherItsAddressLeadsToIt`.
The first used to send the old machine's note directly. That form is now `norDoesOneThatFailsToFindTheRealSite`, which shows what is open.

**Cost.** Reasoned: a site whose dials of its own address go unanswered, as behind some NATs, ends its check no sooner than 2 s after its start, or 5 s if the dial hangs.

**Still open.** If a site's old machine starts its peer again after `muster site move`, and either acknowledges a client's batch before it stops or stores one while it cannot reach the real site, the real site takes that batch for lost. Answers then name the site as missing until its operator runs `muster site accept-loss`. So disable the service on the old machine when you move a site.

**Why the rest stays.** Such a batch may have been confirmed or counted in the site's name, and the real site does lack it. To overlook its note would lose it silently. And a peer that reaches nobody at its address cannot tell whether it is the old machine or a site behind NAT, which must go on.

**Attempt to break it**, by an independent tester of the witnesses. The old machine of a site that had moved by `cp -a` was started five times with its old
roster and a growing firewall log, also while one member, both members or the real site were paused for a few seconds. It stopped each time, and the real site
stayed in answers, also after a restart.
