# A linked log lost a rotation

**Fixed.** Lost data. A model tester showed it at 4152a8b68.

**How it showed.** The followed name was a symbolic link, as a container's log is. Its target was rotated twice while the peer stalled. 20 of 30 lines were stored, with no gap, though every file was still there.

**Cause.** `Rotations` listed the link's folder, by the link's name.

**Fix.** A link has the rotations of its target too. The chain is resolved at each listing, also while its end has no file. A target that is itself followed keeps its rotations.

**Test.** `UnusualLogsTest.aLinksTargetIsRotatedTwiceBetweenTwoLooks` and `aChainOfLinksIsRotatedTwiceDuringAStop`. The tester's script now finds 30 of 30 lines.

**Cost.** One `lstat` for each listing of rotations. A link that 0.4.0 followed, or that gets a new target, may have that target's older rotations read once.
