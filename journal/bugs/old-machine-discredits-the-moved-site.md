# The old machine of a moved site can put the real site out of answers, just before it stops

**Open.** Owed answer. It was found by an independent tester of the store, as a gap in the fix of [two-peers-with-one-key](two-peers-with-one-key.md). Before that fix, the old peer did the same harm and did not stop.

**How it showed.** A site that follows a firewall's log moved by backup, restore and `muster site move`. The old machine rebooted, and its peer stored a few new lines at once. It then found the real site and exited, as it should.
But the real site reported that its disk had lost a batch, and every answer named it as `recovering`.

**Cause.** `Peer` starts its sources and its protocol without waiting for `OwnAddress`. The old peer's first dial reaches itself, because its roster has the old address. Until it learns of the move, `Recovery` leaves signed notes of its own batches at the witnesses.
The real site finds a note of a batch that it does not hold, and takes that for a loss.

**Fix.** None has been tried. The one to try is that a peer neither stores a batch nor sends a note until its roster has caught up and the dial of the address listed there has ended, with a time limit for a site that is cut off.
Holding back only the notes is not enough: the provisional notes are what shows the loss of a batch that was acknowledged during the check.
A peer that yields should also exit with a code of its own, named in the unit's `RestartPreventExitStatus`, because systemd now starts it again every 5 s.

**Test.** `RecoveryTest.norDoesAnOldMachineThatStoresABatchBeforeItYields` is expected to fail. It sends the old machine's note directly, so a fix that holds that note back must give the test a second peer.

**Cost.** None, as nothing was changed.

**Still open.** If a site's old machine starts its peer again after `muster site move`, and stores a batch in the moment before it stops, the real site takes that batch for lost. Answers then name the site as missing until its operator runs `muster site accept-loss`. So disable the service on the old machine when you move a site.
