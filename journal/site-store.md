# The site store: a snapshot is a condition on rows

All figures are from a shared 32-core machine at a load of 30 to 350, so they are CPU time unless
they say otherwise.

## The problem

Every query opens a snapshot at every site, and it must stay fixed while batches, new blocklists and
retention go on. Its ID must never name two contents, also after a lost disk. A test of 3,000 peers
has 3,000 stores on one machine.

## Snapshots

The obvious way is a DuckDB transaction for each snapshot. It needs statements to begin and to learn
which batch it sees, and it cannot show an older snapshot again. I did not build it.

Instead each row carries its batch's number, and a snapshot is `batch <= n`, with `ts >= mark` after
retention and `batch = k` for the blocklist. Hidden rows are deleted once no open snapshot can see
them. Opening and closing one takes 0.2 µs; the smallest query takes 700.

**This was wrong as first built.** I believed that the condition alone fixed the rows. DuckDB drops a
filter at PREPARE when its statistics prove it true, and runs the statement in a later transaction.
So a batch committed in between was counted. The overload drill found it, as 201 wrong answers in
1,297. My own tests could not: they never committed between two steps of one read. Reads now go
through `Snapshot.read`, one transaction each (de98673).

My first concurrent test for this passed without the fix too, because a plain `Statement` does not
show the gap. With a `PreparedStatement`, as the engine uses, it failed without the fix (26,000 rows
for 25,000) and passes with it.

## IDs

An ID is 12 bytes of a SHA-256 chain over the site's name and every value of every batch. A counter
or an incarnation would have to survive the very disk whose loss it marks. A hash of the content
needs nothing to survive. Retention's mark is hashed in afterwards, so that witnesses can compare
chains whatever has been dropped.

## The cost of a batch

| block size | 50 stores, batches of 40 rows | memory a store | file | 1 store, batches of 5,000 rows | file |
| --- | --- | --- | --- | --- | --- |
| 256 kB (DuckDB's default) | 2.6 ms | 5.6 MB | 1,292 kB | 8.3 ms | 36.9 MB |
| **64 kB** | 2.5 ms | 5.6 MB | 524 kB | 8.1 ms | 33.2 MB |
| 16 kB | 3.5 ms | 6.1 MB | 508 kB | 8.9 ms | 106.7 MB |

I expected small blocks to save memory and time. They saved only disk, and the smallest tripled it
for a large store.

A profile of small batches, by elapsed time: COMMIT with its fsync 66%, flushing the rows 11%,
flushing the ledger's line 8%, looking up the key 8%. I had planned to keep appenders open between
batches. Making them is 2%, so I did not.

Checkpoints needed no tuning. With 800 batches of 5,000 rows going in, a checkpoint held its batch
for 54 to 103 ms of elapsed time. The slowest of 20,130 queries beside them took 16 ms.

## CSV

Parsing and storing took 3.0 to 3.8 µs a row, and half the profile was `DateTimeFormatter`. Reading
the usual form of a time directly brought it to 1.6 (c994cf3).

Then some runs took 14 µs a row, 87% of it in SHA-256. Of ten JVMs each, it happened in four by
default, in none with `-XX:UseAVX=2`, and in none without the JDK's SHA intrinsic. My guess is a
penalty for mixing AVX-512 and SSE instructions; I did not confirm it. Peers now hash with a native
library.

## A full disk

After some write errors DuckDB refuses everything, and after others it is unclear whether the commit
counts. So the store does not interpret errors. It closes the database, opens it again, and believes
the ledger. That fails any query under way, so a full disk is normally met earlier: with less than
32 MB free, batches are refused without being tried.

`StoreUnderFaultsTest` makes the kernel refuse writes, with a limit on file size. I also filled a
24 MB tmpfs with the 32 MB guard off, using batches of 100, 5,000 and 200,000 rows. Each time, reads
stayed right, the next batch was taken once there was room, and the rows matched the acknowledgements.
Loss of power and a failing fsync were not tested here.

## Retention

By size, the first version dropped too much. DuckDB frees no blocks while an older statement is
running, so the next look found the store as large as before, and cut again: a test lost 760,700 of
a million rows where 507,692 were enough. It now scales the size by the share of stored rows that
are live (28bfb4f).

By age, a plain "older than seven days" would drop an imported old log within a minute. Dropping by
time of arrival would keep it, but then `retained_from` would no longer say what a snapshot holds. I
kept the plain rule, and start it only when the store is seven days old.

Hidden records are deleted once no open snapshot reads them. The store took the mark of the snapshot
with the lowest sequence for that. But a replay has an early sequence and the *latest* mark, so while one
was open, rows could be deleted under a running query. This was found by reading, and shown by
`aReplayOfAnEarlierBatchDoesNotLetRetentionDeleteWhatAQueryReads`. The store now takes the least mark.
