# Resting spares were not told of a batch that was confirmed without a quorum

**Fixed.** Lost data. It came with [notes at a fixed cost](../notes-at-a-fixed-cost.md), whose author listed it as a price. It was in no release: 0.3.0 passes the test.

**How it showed.** All 48 disks took 0.7 s, and a site's witnesses hung. A batch was acknowledged, or counted in an answer. The site was set back to an image, and all of its vicinity but one spare lost power. The site was counted without the batch.

**Cause.** A spare that had said that it was resting was told only after five seconds without a quorum, to save frames. The batch was confirmed after one.

**Fix.** Once a note has been awaited for 0.8 s without a quorum, it goes to every member of the vicinity that has not been sent it. It is the newest note that goes, so that happens about once a second at most, however many batches there are.
Three changes make that rare, and pay for it. These are the frames of `DiskBudgetsTest` on disks of 0.7 s, which may have 46,540 notes and replies, and 136,609 in all:

| | notes and replies | all frames |
| --- | --- | --- |
| before | 30,080 | 131,983 |
| resting spares are told after 0.98 s | 51,508 | |
| after 0.8 s, and a call of over 0.5 s may have a second beside it | 41,959 | 137,702 |
| a resting spare says so in its reply, at once | 40,990 | 135,875 |

With one call outstanding, each note reached its witness just after a write had begun, and so took two. Questions then often gave up on it. With two calls, the quorum nearly always comes first.

**What failed.** With 0.98 s the test still failed, since a crash can lose the frames that are under way. Notes that wait for a witness's line had the same flaw, and now leave at 0.8 s too.
Telling awake spares only once a question waits changed no count.

**Test.** `RecoveryTest.anyRestingSpareExposesTheLossOfABatchThatWasConfirmedUnnoted`.

**Cost.** A batch that really is confirmed without a quorum takes 24 more frames, as it did in 0.3.0. That is most batches that a client waits for, where all disks take 0.7 s. No design can avoid it while any one of 32 members must be able to show the loss,
unless members bundle several sites' notes. Then the trace would rest on a forwarder's staying up (reasoned).
