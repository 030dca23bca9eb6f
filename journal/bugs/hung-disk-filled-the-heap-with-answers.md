# A hung disk let other sites' answers fill the heap

**Fixed.** Crash. Found by a model tester.

**How it showed.** While one site's disk took no writes, the others got answers of 2.4 MB. After about 200 of them its peer of 1g ended with `OutOfMemoryError`.

**Cause.** Writes held all three threads of `offload`, and `Replica.examine` queued each copy behind them. When a call ended its room was given back, but the queued task still had the bytes.
`AnswerHistory` likewise queued each whole question, with its lists.

**Fix.**

- `Loop.offload` takes a scope. Once that is cancelled, the queue refers to neither the work nor its callback.
- A copy that the disk has begun to write stays counted after its call has ended.
- A peer [whose disk has stalled](hung-disk-got-questions-refused.md) puts off every call that needs the disk, which bounds the queue's length. Coordinators do not send it copies.
- The history queues only the entry.

**Test.** `NettyLoopTest.cancelledWorkHoldsNothingWhileItWaitsForAHungDisk` and `StalledDiskTest.itHoldsNoCopiesOfAnswersInMemory`. The tester's peer outlived all 262 answers.

**Cost.** While writes hang, the peer serves no copies either, though its reads might work. Other replicas do.
