# Rotated files were not read while the live file was empty

**Fixed.** Lost data. It was found by an independent tester of the connectors.

**How it showed.** A peer was down over three rotations, and the device was silent afterwards. Half of the lines were missing until it wrote
again.

**Cause.** The follower let go of a file only when the live one had content.

**Fix.** A later rotation shows just as well that the writer has moved on.

**Test.** `ChangedFilesTest.rotationsAreReadThoughTheDeviceHasFallenSilent`, which fails without the fix.

**Cost.** Reasoned: the folder is listed at each look while the live file is empty after a rotation.

**Attempt to break it**, by an independent tester, on eaffaa10. Logs that were often silent between rotations were rotated by the real logrotate in its usual
modes, with the peer up, paused or down. All lines were stored without a further write.
