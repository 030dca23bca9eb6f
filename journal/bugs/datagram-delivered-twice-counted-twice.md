# A datagram that was delivered twice counted twice

**Fixed.** Wrong answer. An independent model tester of the connectors found it.

**How it showed.** Twenty IPFIX flows of 1,000 bytes summed to 21,000, with no warning. NetFlow 5 and 9, sFlow, captures and raw files did the same.

**Cause.** Sequence numbers served only to find losses.

**Fix.** `RecentMessages` skips a message that equals a recent one of its sender in every byte. A used number alone is no proof, since senders restart, and some count wrongly.

**Test.** `CopiedDatagramsTest`.

**Cost.** A hash of each message, and about 3 MB for each collector, which a restart forgets. An exporter that numbers nothing loses a message that equals another of the same second in every byte.
A file with copies that 0.2.0 has imported is held as repeated if it is imported again.

**Attempt to break it**, by an independent model tester of the fixes. [Such a capture that 0.2.0 imported is held when it is imported again](old-capture-with-a-copied-datagram-is-held.md).
