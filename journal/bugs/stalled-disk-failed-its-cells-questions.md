# One site whose disk stalled made its cell-mates' questions fail

**Open.** Crash or hang. It was D6 in the review of f9e5d496.

**How it showed.** While `fsync` did not return at one site of seven, its three healthy cell-mates had 9 questions refused at their deadlines, with no site missing.

**Cause.** Writes to the disk and the packing of answers share three threads, so stalled writes take them all. The root then never finishes packing.
It answers probes and has taken the query on, so the asking peer never starts another.

**Fix.** None yet.

**Test.** `OwedAnswersTest.aRootThatMakesNoProgressIsReplaced` is expected to fail.

**Cost.** None.

**Still open.** While one site's disk hangs, the questions of its cell that it is chosen to lead are refused at their deadlines.
