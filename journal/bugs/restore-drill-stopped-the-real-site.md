# A restore drill made the real site exit for good

**Fixed.** Lost data. An independent model auditor of the known faults found it, at 6c7137c4. 3acf31bf did not have it.

**How it showed.** A backup was tried on a second machine while the site was stopped. The real peer then exited with code 4, and the copy was counted in its place.

**Cause.** The contest went by links, and the peer that started first had them all.

**Fix.** A state counts how often it has found itself on another machine, and the lower count wins. The first version compared whole logs before that. But a drill that stores one batch then makes the real site the one that lacks logs, and still wins. So the count comes first.

**Test.** `FenceTest.aRestoredCopyThatHasEveryLinkYieldsToItsOriginal`, and `RecoveryTest.aRestoredCopyRemembersThatItIsOne`.

**Cost.** A real restore on a new machine yields to the old one, if that boots, unless [it has the site's address](old-machine-stopped-the-new-one.md) or `muster site move` has been run. While the site is down, a drill [is still counted](two-peers-with-one-key.md).
