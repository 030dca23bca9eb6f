# A preallocated log that is filled out of order loses lines

**Open.** Lost data. A model tester found it, in [the fix for preallocated logs](preallocated-log-loses-lines.md).

**How it showed.** A writer filled a later place in its file before an earlier one, and the follower looked in between. The earlier lines were not stored, and there was no gap.

**Cause.** Zeros before other bytes are taken for a hole, as a power cut leaves, and a bookmark is one offset.

**Likeliest fix.** In a file that ends in room, wait before a hole until it has lasted for some seconds. If one that was passed is filled after all, read the file again from its start.

**Test.** `UnusualLogsTest.aLaterPlaceInTheRoomIsFilledBeforeAnEarlierOne`, which is expected to fail.
