# The journal of withdrawals is appended to

**Problem.** Every removal read, parsed and wrote the whole journal in the heap, and nothing ever left it. It gains 40 bytes for each withdrawn line of a followed file, and 600 kB for a busy address.
A peer with 1 GB ended after 2.3 million withdrawn lines, or 155 erasures, and again at each later removal.

**Options.**

| | verdict |
| --- | --- |
| A file for each removal | Simple, but the manual tells operators to copy one file to a new machine |
| Append, and treat the file as a write-ahead log: whatever it has is repeated at the next start | No second file. But a replacement withdraws old rows and stores new ones in one transaction, and a crash would have repeated only the first half |
| **Append, with a small file that says where the uncommitted entries begin** | Chosen. Protocol Buffers read messages that follow one another as one, so the format is unchanged |

Three changes, each for its own cause:

1. **Append, and read one entry at a time.** This alone ends the failure: the heap holds one entry.
2. **A withdrawal of over 100,000 lines takes several entries**, which are written as they are made. Undoing an import that a follower shares can name millions of lines at once. That was found by reading, and not seen to fail.
3. **A drop of held records leaves only its ID when retention passes its records**, as before, but now when the mark moves. The file is rewritten at most once an hour, and only if something has expired.

**Result**, on a real peer with 1 GB, on a busy machine, one run each:

| | before | after | a removal takes | the journal |
| --- | --- | --- | --- | --- |
| withdrawing a followed log's batches | ended at 2.3 million lines | 12 million lines withdrawn | 0.7 to 2.1 s, from the first to the 461st | 480 MB |
| erasing addresses of 25,000 flows | ended at the 155th | 200 erased | 0.4 to 1.9 s | 120 MB |

**Cost.** A removal takes four syncs where it took three. A start reads the file five times, for the migrations' sake.

## An independent attempt

An independent model tester tried this on real peers.

**It broke the first design, in which every removal's hashes expired.** Retention is no bound on what a site can read again: a new store keeps records of any age for its first week, and a restored one may be given a longer retention.
An address was erased and a followed batch withdrawn. Nine days later, by `faketime` and an edited retention clock, the state folder was deleted. The follower read its file again, and all 15 removed rows were back, with no `withdrawals_lost`.
So only drops expire, as in 0.3.0. The price is the disk: the file keeps its 40 bytes for each withdrawn line for good, and each start reads them.

| not chosen | why |
| --- | --- |
| Replace expired hashes with one bar that holds the address's old records | It serves erasures, but withdrawn lines have no such short form |
| Report `withdrawals_lost` | The operator could not repeat a withdrawal, since the batches have other numbers by then |

**What held.** Kills while an entry was pending and after it, a full disk under the journal, restores between them, and kills during a restore's repeats: the rows were always those that were delivered, less those whose removal was committed.
An upgrade from 0.3.0 with a withdrawn followed batch, posted batch, import and list, and an erasure, reported nothing, and a restore repeated them all.
One from 0.2.0 reported the list and the erasure's `::ffff:` form until they were waived. It also names an undone import's batch, which comes back only if a follower shared it.
