# A datagram that was delivered twice counted twice

**Fixed.** Wrong answer. An independent model tester of the connectors found it.

**How it showed.** Twenty IPFIX flows of 1,000 bytes summed to 21,000, with no warning. NetFlow 5 and 9, sFlow, captures and raw files did the same.

**Cause.** Sequence numbers served only to find losses.

**Fix.** `RecentMessages` skips a message that equals a recent one of its sender in every byte. A used number alone is no proof, since senders restart, and some count wrongly.

**Test.** `CopiedDatagramsTest`.

**Cost.** A hash of each message, and about 3 MB for each collector, which a restart forgets. An exporter that numbers nothing loses a message that equals another of the same second in every byte.

**Attempt to break it**, by an independent model tester of the fixes. [Such a capture that 0.2.0 imported was held when it was imported again](old-capture-with-a-copied-datagram-is-held.md).

**Unnumbered datagrams**, suspected by a model developer. Of A, B, A, B with equal headers, all four counted, since only the last message with each header was kept.
Each is now kept, for twice the memory. See `andItsCopiesAreKnownAfterOtherMessages`.

**The last change has a regression, which an independent model tester found.** A copy now advances the index by which a raw sFlow file's samples are known. So a second file that differs by one copy gave 9 rows for 8 samples. No fix has been tried.
