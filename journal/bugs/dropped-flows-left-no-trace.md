# Flows that a collector dropped left no trace in answers

**Fixed.** Wrong answer. It was found by a review of 3acf31bf under a hundred times the usual load.

**How it showed.** A site's disk was full for 100 seconds. Afterwards an answer lacked the flows that had not fitted in the queue, with no warning, and the site was healthy.

**Cause.** Drops were only counted in memory. Neither the kernel's drops nor gaps in exporters' sequence numbers were looked at.

**Fix.** Each is a gap, which is committed like a row. `PendingGaps` joins those of one cause, so that they fit in memory for as long as the disk is full.
`KernelDrops` reads the socket's count from `/proc/net/udp`, since Java cannot ask for `SO_RXQ_OVFL`. `SequenceGaps` waits two seconds for a number that was passed over.

softflowd 1.1.0 does not number IPFIX as RFC 7011 says. It sent 24, 56, 88 and 100 for messages of 24, 32, 32 and 12 flows, so it counts a message's own
flows. Read by the standard, each message that is longer than the last follows a gap. `MessageStream` goes by whichever way the latest messages have fitted.

**Cost.** A gap's times are those of the messages around it, reaching back to the oldest flow in the one before. A lost flow that began earlier still lies outside it.
Gaps that could not be committed [were a bug of their own](gaps-needed-a-commit.md).

**Test.** `SequenceNumbersTest`, and `NetflowCollectorTest.rowsThatAFullQueueDropsLeaveAGap` and `datagramsThatTheKernelDropsLeaveAGap`.
