# A second firewall's followed lines were left out if they began with the first one's packets

**Fixed.** Lost data. It was found by an independent tester of the ingest fixes.

**How it showed.** Two firewalls with different names logged the same broadcasts. The first one's 1,000 lines were imported, and the second one's file was followed. None of its 200 lines was stored.

**Cause.** The first fix for [a tarball's first file](first-file-of-a-tarball-stored-twice.md) excused one differing landmark, whatever made it differ. Here the host's name did, which proves that it is another device.

**Fix.** No landmark is excused. One whose line had a piece before it is compared without that piece.

**Test.** `OverlappingImportsTest.anotherFirewallThatBeginsWithTheSamePacketsIsStored`, which fails without the fix. Imports and followers share that comparison.

**Cost.** One more field in a log's progress, which the other file describes.

**Attempt to break it**, by an independent tester of the last mends. On acaf6396, a second firewall's log with the same packets was imported and followed,
plain, in a tarball and behind a hole of zeros. All of its lines were stored.
