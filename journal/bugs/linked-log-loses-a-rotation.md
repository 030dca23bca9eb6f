# A linked log loses a rotation

**Open.** Lost data. A model tester showed it at 4152a8b68.

**How it showed.** The followed name was a symbolic link, as a container's log is. Its target was rotated twice while the peer stalled. 20 of 30 lines were stored, with no gap, though every file was still there.

**Cause.** `Rotations` lists the link's folder, by the link's name.

**Likeliest fix.** Resolve the link, and seek rotations beside its target too.

**Test.** `UnusualLogsTest.aLinksTargetIsRotatedTwiceBetweenTwoLooks`, which is expected to fail.
