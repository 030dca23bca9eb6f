# A small batch is one record of a log

## The problem

A site commits two small batches a second, and each was a transaction of DuckDB. That was 9% of the peers' CPU at [752 sites](a-quarter-of-the-pact.md), and again at 3,000.
On real peers a batch took 9 to 11 ms, **though one site had seven times the rows of another**. Laying out and hashing the rows was 3% of that.

| part of a batch | share, % |
| --- | --- |
| `COMMIT`, with its two syncs | 32 |
| an appender for the rows | 22 |
| an appender for one line of the ledger, which has 26 columns | 25 |
| the search for its key | 11 |

The floor here is 0.25 ms to write two pages and sync them, 0.1 ms to hash 170 rows, and 0.2 ms for DuckDB to take them in bulk. That is about 0.55 ms.

## The design

A `Transaction` begins the database's own only when something needs it. One that has only added log records becomes a record of `BatchLog`: one write and one `fdatasync`.
The next transaction of the database takes all the records with it. One comes once a minute, or when the log has 262,144 values. So removals, retention and compaction never meet a row that is outside the tables.

- **Recovery.** A record names the snapshot that it follows, by sequence and chain. The file is used again from its start, and old records simply follow nothing. A sound record beyond a hole proves a loss.
- **Torn writes.** Each record begins on a page of its own, so no acknowledged sector is written twice.
- **Keys.** A Bloom filter of the ledger's keys spares the search. It is read from the ledger at the first batch with a key.
- **Look-ups in the ledger** add the log's lines in a transaction that is rolled back. So a site starts, and finds its bookmarks, on a full disk.
- **An erasure** cuts the file to nothing before its tombstone goes. **A backup** copies the file before the database's log.

| how statements see the log's rows | |
| --- | --- |
| Move them to the database first | Not built. A question would wait for the writer, and fail on a full disk |
| Insert them in the reader's transaction, and roll back | Not built. Each statement would pay for every column, and hold off checkpoints |
| A second database in memory | Not built. A transaction can write to only one, so the move would not be atomic |
| **A table function over the batches in memory** | Chosen. It also does all inserting, so the rows' appender is gone |

## What it gives

Three real peers on four shared cores, with the hunt at three questions a second, were profiled for a minute. Old and new each ran twice, beside another such pact. The second new run had two more classes optimised, which changed nothing.
The figures are CPU ms for a batch, with the store's upkeep of that minute.

| the site's size | before | after |
| --- | --- | --- |
| 0.3 of the median | 9.2, 9.6 | 1.05, 0.83 |
| the median | 9.4, 10.2 | **1.43, 1.50** |
| 2.1 times the median | 11.6, 11.2 | 3.6, 3.7 |

The largest site's new runs each had one commit of about 180 ms, which is inferred to be a checkpoint. Spread over its rows, that adds about 0.2 ms to a median batch. **So the aim of 1.5 ms is just missed, at three times the floor.**
What is left is flat: DuckDB's bulk work 32%, the write and its sync 19%, laying out and hashing 11%, the note of confirmed batches 7%, upkeep 6%, and encoding 5%. Code that runs twice a second stays interpreted for minutes.
The benchmark's own making of rows is apart from all this, and unchanged: 0.14 to 0.33 ms a batch.

| on a store alone, old and new in turn | before | after |
| --- | --- | --- |
| `BatchBenchmark`, 170 rows, quick compiler and no native hash, ms | 9.9, 9.3, 9.9 | 1.9, 2.0, 1.9 |
| kB written for such a batch, whose values take 16 | 25.2 | 24.5 |
| syncs for it | 2 | 1.02 |
| opening after a kill, with 700 such batches, ms | 1,003, 1,054 | 290, 253 |
| batches of 5,000 rows, µs a row | 5.5, 4.9 | 3.4, 3.0 |
| batches of 200,000 rows, µs a row | 2.6, 2.8 | 1.4, 1.3 |
| a statement over the newest rows, ms | 6.3, 5.3, 5.6 | **7.2, 8.4, 7.3** |
| a followed file's batch of 170 lines, ms | 28, 30 | 29, 30 |

The statement is what it costs, with up to 2 MB of heap. The hunt runs few, since it reads the copy in memory: they were 0.1% of a peer's CPU before and after.

## Each change by itself

| change | gain |
| --- | --- |
| The table function in place of the appender | Half of a large batch, which passes the log by: the row of 200,000 above |
| The filter of keys | 1.1 ms, by the old profile |
| The log | About 7 ms, which is the rest |
| Checking the database's files only when it is used, and keeping a table's layout | From 2.9 to 2.5 ms, in one run each of a JVM that was still profiling |
| Using the file again, in place of appending | 0.25 ms for 0.34. On ext4 with a journal, the device gets 8 kB for 29 |
| The optimising compiler for `HeldBatch` and the table function | Nothing. Not kept |
| `O_DIRECT`, with or without `O_DSYNC` | Nothing: 0.24 to 0.27 ms. Not built |

## Wrong guesses

- **I took the store for the source of the 40 MB a second** that a machine of 24 sites wrote. A median site's store wrote 63 kB a second. Its notes and audit log write about 115.
- **The new store seemed to write six times as much.** Linux counts a whole large folio when one page of it is dirtied. On a loop device, 120 kB were counted for 8 that arrived. So `write_bytes` overstates a peer whose log once had large records.
- Each look-up first ended the writer's turn, and began a transaction of its own. That would have failed inside another transaction. It was found by reading.

## What was tested

`BatchLogTest` cuts the power amid 30 writes, with old, new and garbled sectors and a lost length, and goes on from what is left. Five bugs were planted in the log, and each failed it. It cannot show that a sync is made.
For that, a store on an ext4 image was killed after 700 batches and the image copied at once, with a journal and without. Both copies had all 700.
The tests of DuckDB's own log now pass the batch log by, and demand what they did. The outside check of promises has not been run on this design.

## An independent attempt

An independent model tester read the change and probed a store. It lost, doubled and resurrected no acknowledged batch in silence: 1,436 statements were exact amid 3,956 batches and their moves, and an older file beside a newer database was reported as a loss. It did not cut real power.

| found | how |
| --- | --- |
| A backup opens with a loss if its copier pauses inside the file while two batches are appended. The copy then has a hole, and sound records beyond it | Run, with a forced pause. None of 20 copies had it without one |
| Marking a loss cuts off sound records. After one opening without DuckDB's log, putting that back cannot restore them | Run |
| Rows that retention has deleted stay in the file's tail, until a withdrawal or a clean stop | Run |
| Pages inside old records are tried as records, and a sender chooses their bytes. The checksum has no secret | Read |
| A repeated key of the last minute needs a write, which a full disk may refuse | Read |

All five are fixed, each with a test in `BatchLogTest`.

- **A backup** reads the file into memory from its last page to its first, against the order of writing, so no pause can leave a hole. Reading until two copies agree could starve under load. One test pauses the copy's receiver, and `RecordFileTest` pauses it between any two pages.
- **While a loss is marked**, the file is neither cut nor written, and batches go straight to the database, at the old cost. A file set aside would have been one more for backups, erasures and recovery to know.
- **Each page's first byte** says whether a record begins there, so no content passes for a record. That costs a byte in 4,096 and one more copy. A salt would have been a secret to keep, back up and lose, and CRC32C is linear.
- **A repeated key** gets its receipt from memory.
- **Retention** empties the file when it deletes rows, unless a loss is marked.

`SharedWorkTest` took an accented letter for a text too odd to be read from memory. Since this design, only NUL and surrogates are. It now has a surrogate pair there, with the same assertions, and also compares accented text from memory.

## What is left

- **Followed files, shippers and NetFlow's running totals gain nothing.** Their batches read and write side tables, in about a dozen statements. The recent hashes, bookmarks and bars would have to be in memory too.
- **The tripwire is unchanged**, at 2.3 ms a second, or 0.8% of a peer at 3,000 sites. Most of it is the new inode, which alone tells a `chown` from a copy in place. Changing the file in place between renewals would take a `chown` after a kill for a restore.
