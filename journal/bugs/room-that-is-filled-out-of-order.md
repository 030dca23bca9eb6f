# A preallocated log that was filled out of order lost lines

**Fixed.** Lost data. A model tester found it, in [the fix for preallocated logs](preallocated-log-loses-lines.md).

**How it showed.** A writer filled a later place in its file before an earlier one, and the follower looked in between. The earlier lines were not stored, and there was no gap.

**Cause.** Zeros before other bytes were taken for a hole, as a power cut leaves, and a bookmark was one offset.

**Fix.** The bookmark also names the holes that have been passed, and `Holes` looks into them whenever the follower has reached the file's end. Lines that it finds there get the log's next numbers, and are committed with the holes that are left.
So they are also found after a restart, in the rotated file, and in its archive. A line's place is now after the zeros before it, since those may be filled.

**Not chosen.** Waiting before a hole: a power cut's would hold up the log, and a slower writer would still lose lines. Reading the file again from its start: every line after the hole would have another number, and be held as a repeat. A gap: the lines are there to be read.

**Test.** `UnusualLogsTest.aLaterPlaceInTheRoomIsFilledBeforeAnEarlierOne`, which was expected to fail, and `placesThatWerePassedAreFilledInAnyOrder`. Its four cases failed before.

**Cost.** None for a log without holes. Otherwise each look reads them, or every ten seconds if they have over 4 MB. Only the last 1,024 are watched, and the first 4 MB of each. If the file is imported later, the lines after a filled hole may be held as repeats.

**Attempt to break it.** A model tester found two holes that were not read, at fb0c3165d.

- None was read while the last line lacked its newline, and there was no gap. Now they wait only if that line has been stored, since it must keep its number, and are the gap `not_stored` meanwhile. Reserving the number was not tried: a batch's numbers are taken to follow each other.
- A hole that began inside a line was not watched, so 25 of 100 lines lay in a gap of one record. The hole now includes that line's beginning. The `malformed` gap of the torn line stays, and a line whose end was written first is lost in it.

`aHoleIsFilledWhileTheLastLineLacksItsNewline` and `aHoleBeginsInsideALine` failed before. Each line is now searched once more for zeros.
