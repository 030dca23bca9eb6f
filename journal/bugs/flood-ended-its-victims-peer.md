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
RESULTS
