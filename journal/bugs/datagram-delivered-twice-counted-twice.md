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

**That change had a regression**, which an independent model tester found. A raw sFlow file's samples were known by their places in the file, which a copy advances. So a second file that differed by one copy gave 9 rows for 8 samples.
Joined files, pieces and a file with one more datagram had always doubled samples in the same way.

A sample is now known by its datagram, as in a capture. `RawSamples` keeps the old name of one that the site has under it. Not counting the copies was rejected: a file that had grown since 0.2.0 imported it would have lost as many new samples as it had copies.
In `OverlappingImportsTest`, see `rawSflowFilesStoreEachSampleOnceWhereverItLies` and `aRawSflowFileOfTheLastReleaseIsKnown`.

This costs one more search of the hashes for each batch of raw sFlow. If a file with copies is longer than the one that 0.2.0 imported, as many samples as it has copies are held, since it may have grown or only gained the copies.
What 0.2.0 imported is still known only by its places.
