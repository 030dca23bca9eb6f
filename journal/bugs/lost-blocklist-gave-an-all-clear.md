# A site that had lost its blocklist gave an all-clear

**Fixed.** Wrong answer. Two independent model testers found it at 4152a8b68.

**How it showed.** A site was restored from a backup that was older than its blocklist, and the loss was accepted. The flagship's join found 0 of 50 later flows, with no gap or warning. An image of the machine did the same.

**Cause.** The gaps of losses and reboots named no table, which meant the logs alone, and they ended with their span of time. A list has no time.

**Fix.** `Losses` marks every table. Each loss and reboot saves the site's last batch from before it, and the blocklist has the gap while a list from up to that batch is in force. So withdrawing a later list brings the gap back. Times would not do, since a clock is often wrong after a boot.

A list from files and feeds ends the gap once it equals them, and keeps it while a feed's copy was due before the loss. That takes no batch: a site that had only tried an older disk would otherwise be tied to it.

A reboot that witnesses have outlasted marks the list too, since an unnoted one may be lost. That gap goes with retention, or a site that never sends a list would have it for ever.

**Test.** `RemarksTest.aLossIsAGapOfTheBlocklistWhileAnEarlierListIsInForce`, `BlocklistsTest.afterALossAListHasAGapUntilItsFeedIsFetched`, `LostDiskIT` and `RebootsIT`.

**Cost.** After any reboot, a site whose list is posted or imported has a gap on it until the next list, or `muster site accept-loss`. Two new fields in the saved state.

**Attempt to break it.** A model tester accepted a loss under 0.4.0, upgraded, replaced the list, and restored two older backups. The list had its gap after the upgrade and each restore, and none after its replacement.
