# A zeroed page of the database gave wrong rows

**Partly fixed.** Wrong answer, which is still possible between two checks of a block. An independent model tester found it at 4152a8b68.

**How it showed.** With one page zeroed, an answer counted 87,232 flows for 120,000, under the same snapshot. `muster backup` accepted the file.

**Cause.** DuckDB's checksum combines words by XOR, so equal words cancel, as in the mask of a column with few NULLs.

**Fix.** Each block of data gets a CRC-32C at its checkpoint, in a file beside the database. A start checks 2 GB before DuckDB reads anything, upkeep 140 MB a minute, and a backup all. A damaged block has its own checksum inverted, so DuckDB refuses it until it reads well again, as it does any other damage.

| option | measured, on one core | verdict |
| --- | --- | --- |
| DuckDB's encrypted blocks | Reading 160 MB took 2,140 ms for 215. Writing is refused without an extension or a setting called unsafe | No. Every store would also be copied whole |
| A CRC, with each block's owner from `pragma_storage_info` (629462b61) | 340 ms for 170 MB, with commits kept waiting. That statement reads every block into DuckDB's cache: 157 MB for 4 | No |
| **A CRC, with the blocks in use from the file's list of free ones** | 60 ms for 170 MB, and 0.2 ms for a new store | Built |

An entry must not outlive its block, since other content can have the same weak checksum. So each checkpoint forgets the freed blocks, and a file that has missed one begins afresh.

**What stays.** DuckDB reads its file itself, so nothing can check a block as a question reads it. Such damage under a running peer, or beyond the 2 GB of a start, gives wrong rows until upkeep gets there: a minute for each 140 MB. DuckDB's own lists have only its checksum.

**Test.** `ScrubbingTest`, and `BlockMapTest`, which holds the reading of that list to what DuckDB says.

**Cost.** 0.35 s for each gigabyte at a start, and up to 50 ms a minute. A checkpoint takes one more sync, and reads its new blocks once. The file has 16 bytes for each block of 64 kB.

**Attempt to break it.** A model tester had sound blocks condemned in two ways, both fixed: by [a passing fault](passing-fault-condemned-a-block-for-good.md), and by [another history's checksums](another-historys-checksums-condemned-a-database.md). Thirteen minutes of batches, withdrawals, questions and backups, under kills and losses of power, condemned none and left no entry of a freed block. Nor did restores, or a way back to 0.4.0 and forward again.
