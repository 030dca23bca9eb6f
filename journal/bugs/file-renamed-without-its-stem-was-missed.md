# A file that was renamed without its stem was missed in silence

**Fixed.** Lost data. An independent model tester of the connectors found it, at 6c7137c4.

**How it showed.** `current.log` was renamed to a date twice while the peer was down. 300 of 400 lines were stored, with no gap.

**Cause.** Only later files whose names had the log's stem counted as passed over.

**Fix.** If the first file's name lacks the stem, any later file beside it counts that has a record of the format and is no other source's.
It leaves a gap and a report. It is not read, since it may be another log.

**Test.** `LossesTest.aSecondRotationToANameWithoutTheStemIsAGap`.

**Cost.** A log of the same format in that folder, which nothing follows, causes a false gap at such a rotation.
