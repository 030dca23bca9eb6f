# A peer that was set back with its memory was counted without its later batches

**Fixed.** Lost data. An independent model auditor of the known faults found it, at 6c7137c4.

**How it showed.** In a model, a running site that lost five batches stayed intact, with all its witnesses up. It has not been shown on real processes.

**Cause.** `Recovery.compare` ignored every note of its own run, on the belief that a disk cannot go back while its peer runs.

**Fix.** Such notes are judged too, unless the run remembers signing them. A new connection is the only sign of a reverted machine, so after one the next contribution waits for the witnesses' replies. As before, it goes after a second if they are silent, which leaves [the case of absent witnesses](older-disk-counted-without-its-batches.md).

**Test.** `RecoveryTest.aRunningPeerThatIsSetBackWithItsMemoryIsNotCounted`.

**Cost.** One round of calls to the witnesses after a new connection. That was not measured in a large pact.
