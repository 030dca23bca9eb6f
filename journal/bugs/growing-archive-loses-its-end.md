# A followed archive that grew by whole members lost the later ones

**Fixed.** Lost data. It was found by an independent tester of the connectors.

**How it showed.** A source's `path` was a file that was written by `gzip >>fw.log.gz`. The 1,000 lines that were appended after the
follower had opened it were never stored, not after two rotations and a restart either, and nothing was reported.

**Cause.** The decompressor's end is final, and the follower took an archive for a file that never changes. So it was listed as finished.

**Fix.** An archive is read up to the size that it had when it was opened. If it has grown by then, or its last bytes have changed, it is
opened again at the last stored line.

**Test.** `ChangedFilesTest.aFollowedArchiveGrowsByWholeMembers`, which fails without the fix.

**Cost.** Reasoned: such a file is unpacked from its start a few times whenever it has grown, so a large one is better followed as plain
text.

**Attempt to break it**, by an independent tester, on eaffaa10. A followed archive grew by whole members and was rotated by logrotate at random, while the peer
was paused and killed. Each line was stored once.
