# A preallocated log loses lines

**Open.** Lost data. A model tester showed it at 4152a8b68.

**How it showed.** A writer set its file's size first, and filled it later. After a rotation, 20 of 40 lines were stored, with no gap.

**Cause.** `LineReader` moves past zero bytes, and `OpenLog` takes a file as finished once its position has reached its size.

**Likeliest fix.** Keep the position before the zeros at a file's end, and read there again.

**Test.** `UnusualLogsTest.aWriterSetsTheSizeFirstAndFillsTheFileLater`, which is expected to fail.
