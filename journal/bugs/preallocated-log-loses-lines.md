# A preallocated log lost lines

**Fixed.** Lost data. A model tester showed it at 4152a8b68.

**How it showed.** A writer set its file's size first, and filled it later. After a rotation, 20 of 40 lines were stored, with no gap.

**Cause.** `LineReader` moved past the zeros, and `OpenLog` took a file as finished once its position had reached its size. The zeros were also part of a short file's fingerprint, which so changed with each line.

**Fix.** A file ends before the zeros at its end. `WrittenBytes` owns that rule, for reading, for the fingerprint, and for whether a file is empty. It finds the end first and reads afterwards, since one read can see zeros that the writer fills before that read is over.

**Not chosen.** Stopping at the first zero: a power cut, or `copytruncate` under a writer that does not append, leaves a hole with lines behind it. Searching all of the room at each look: that may be a gigabyte, twice a second.

**Test.** `UnusualLogsTest.aWriterSetsTheSizeFirstAndFillsTheFileLater`, `aFileThatIsAllRoomIsFilledBitByBit` and `aHoleFollowsAFilesFirstLineAndRoomItsLast`. The tester's script now finds 40 of 40 lines, and a real peer followed a writer that used `mmap`.

**Attempt to break it.** A model tester [filled the room out of order](room-that-is-filled-out-of-order.md), which lost lines too.

**Cost.** An ordinary log costs one read of a byte when it has grown. With this and the other fixes of the follower, `FollowerBenchmark -Dhashes=0` took 51.4, 47.4 and 52.0 s of CPU, against 52.5, 50.1 and 47.8 s before, in turns on two cores. The room of a preallocated one is searched every ten seconds, so lines that a writer puts over 64 KB ahead wait as long. A file under 1 KB with room, which 0.4.0 was reading, gets a new fingerprint and may leave one needless gap.
