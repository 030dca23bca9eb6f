# Ruinous questions take a small peer past the memory that was set aside for it

**Partly fixed.** Crash or hang. It was found by an independent attack on the bounds of a question.

**How it showed.** With `MUSTER_MEMORY=682m`, real peers reached 804 MB under twelve large questions at once. With `1g` they reached 1,083 MB, under twelve that joined texts of 7 MB to every flow. A hard limit at that size would kill them.
A developer then found that lists of two million values, sent together, end a peer of 682m with `OutOfMemoryError`.

**Cause.** A peer that has been at work holds about 290 MB outside its heap for the JVM and DuckDB's code, and the store and the jobs need 224 MB at least. That does not fit into half of 1g.
And the largest list takes about 200 MB of heap while it is read, which two threads did at once.

**Fix.** The heap leaves 590 MB for all else, as long as it keeps 400 MB. A peer with less than 640 MB of heap reads one list at a time. With a heap of 404 MB, peers of 1g peaked at 915 MB under the worst of those questions, and outlasted the lists.
Below 1g no division works. With a heap of 218 or 202 MB, so that the sum fits into 682m, peers ran out of heap under the largest answers and lists, and with 341 MB one still did in one of two rounds of lists.
A peer could refuse to start with less than 1g, but sites that run well with 700 MB would then stay down after an upgrade. Smaller limits on answers and lists at a small peer have not been tried.

**Test.** `PeerJvmTest.aSmallPeersHeapLeavesRoomForAllElse` and `LargeRequestsTest` hold the sums. `NativeMemoryTest.theSharesOfASmallPeerFitBesideItsHeap` is expected to fail.

**Cost.** Reasoned: a peer of 1g has 434 MB of heap where it had 512, and so keeps fewer rows in memory. At a small peer, large lists wait for one another.

**Still open.** With a `MUSTER_MEMORY` below 1g, ruinous questions can take a peer to its heap and about 570 MB, which is more than was set aside, and many of the largest lists at once can exhaust its heap. Give it 1g or more, and keep any hard limit at twice that.
