# A spoofed flood ended its victim's peer

**Fixed.** Crash. Found by a model tester, with no fault.

**How it showed.** A site logged millions of new sources while analysts asked about the last 15 minutes, and its peer ended with `OutOfMemoryError`.
With `MUSTER_MEMORY=700m` that took two million IPv6 sources. The last line of the log had 179 MB alive, of which the accounts knew 66.

**Cause.** Memory was taken first, and counted afterwards or never.

| allocation | size | now |
| --- | --- | --- |
| Each run of new addresses copies the whole `AddressDictionary`. During a load three versions are alive, and one was counted | 14 or 26 bytes a source, each | `CopyFootprint` reserves the next one, and counts the published one |
| A running job keeps the version that it began with | the same, for each job | Counted until the job's `Workspace` is tidied |
| Dropping old rows rebuilt the dictionaries and renumbered every segment, just when the copy was full | more than the copy itself | Dropping is free. Compacting reserves step by step, and is skipped without room |
| A run that DuckDB hands over, or that is unpacked from batches, with the room to sort it | up to 45 MB for each job | `RunRoom` reserves beyond 1 MB. Without room the runs are shorter |
| Testing new addresses against a blocklist | 5 bytes a source | In pieces of 65,536 |
| A join's count of the rows of each address | 4 bytes a source | Reserved from the operators' account |

A copy that could not grow even in an otherwise empty heap gives up that window, and questions read the store. One that only lacks room just now stays as it is.

**Options that were not built.**

- *Count old versions until the collector frees them.* The serial collector leaves old garbage for minutes, so the copy would be refused room that is free.
- *Publish each run's dictionary at once*, which leaves two versions and not three. A load that is stopped and repeated would then mark all its addresses as recurring, and `LoneRows` would lose its gain for that flood.
- *Keep all versions within the copy's own 37%.* By arithmetic a peer of 1365m would then hold 5 million IPv4 sources. Borrowing them from the pool lets it hold ten.

**Test.** `TableCopyTest`, `WorkspaceTest.aRunGrowsOnlyAsFarAsTheHeapHasGivenItRoom`, and `FloodedPeerIT`, which also shows that the answer then comes from the store.

**Cost.** The largest flood that fits in memory is smaller, by the versions that were uncounted.

**Ten million sources, under 24 analysts.** One run each, of three peers on four shared cores, so the times are rough. No peer ended, no batch was refused, and the heap's alarm never rang.
Afterwards five questions over the whole flood were asked, with deadlines of 40 s.

| victim | sources | policy | answers with the victim, during the flood | of the five afterwards | most resident |
| --- | --- | --- | --- | --- | --- |
| 700m | IPv4 | unlimited | 28 of 163 | 5 | 644 MB |
| 700m | IPv6 | default | 68 of 192 | 3, and it declined 2 | 620 MB |
| 1g | IPv4 | unlimited | 34 of 199 | 3. It was late for 2, while a simulation had the cores | 854 MB |
| 1g | IPv6 | unlimited | not asked | 5 | 862 MB |
| 1365m | IPv4 | unlimited | 88 of 125 | 5, from memory | 1,140 MB |
| 1365m | IPv6 | default | 120 of 197 | 3, and it declined 2 | 1,349 MB |

From the store, a count takes about a second, and a grouping by source 9 to 30 s.

**A wrong guess.** The first fix only reserved. The table's runs with IPv4 at 700m and 1365m are of that build. A load that the heap refused midway was then repeated by every scan, and at 1g with IPv6 the victim was late for rankings even in an idle pact.
`RefusedLoad` now waits twenty times as long as the attempt took, unless the heap has a quarter more room. A fixed pause would have kept a large site on its store after a moment's shortage.

**Attempt to break it.** A model tester sent six million IPv4 and IPv6 sources to a peer of 700m, under ten analysts with joins, while a blocklist of 300,000 networks was replaced four times. No peer ended, no batch was refused, and the counts against the blocklist were right. The victim was `late` in 25 of 88 answers, and `failed` in 4: its database ran out of memory and was opened anew, which also ends the other questions' reads. Afterwards it was in all seven answers.
