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
3. **Hashes leave the file when retention passes their records.** The entry still names its batches or its address, for a backup that is older yet. The file is rewritten at most once an hour, and only if something has expired.

**Result**, on a real peer with 1 GB, on a busy machine, one run each:

| | before | after | a removal takes | the journal |
| --- | --- | --- | --- | --- |
| withdrawing a followed log's batches | ended at 2.3 million lines | 12 million lines withdrawn | 0.7 to 2.1 s, from the first to the 461st | 480 MB |
| erasing addresses of 25,000 flows | ended at the 155th | 200 erased | 0.4 to 1.9 s | 120 MB |

**Cost.** A removal takes four syncs where it took three. A start reads the file five times, for the migrations' sake.
