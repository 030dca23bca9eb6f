# A stall of the disk that holds the key stopped the writes to the state's disk

**Fixed.** Owed answer. It was found by an independent tester of [the tripwire](sites-restored-together-were-counted.md), which had caused it.

**How it showed.** In a pact of three, the disk with one site's key was frozen, and another site died. Every question was refused, since its answer could not be stored.

**Cause.** Each write of a note or of the roster went on to change the tripwire, which lies beside the key. All three of the peer's threads for writing were soon waiting there.

**Fix.** A thread of the tripwire's own makes that change, once for all the writes that have come since the last.

**Test.** `TripwireTest.aWriteToTheStateDoesNotWaitForTheDiskOfTheMarks`.

**Cost.** Reasoned: one more thread while the peer writes. The tripwire does not show writes that came while its disk was stalled, if the peer is killed before the stall ends.

**Attempt to break it**, by an independent tester of the last mends. On acaf6396, the marks' disk was frozen under writes and another site was killed. All three
questions during the stall were answered exactly.
