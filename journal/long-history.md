# What 50 GB of history costs a 15-minute question

The target is at most 1.2 times the wait with 1 GB. Earlier runs went to 12 GB on a busy machine, and gave
anything from 0.7 to 1.8 times.

## The first measurement could not have failed

It warmed the pact up, and took the median of nine questions in a row. A site serves those from its copy in
memory, so nearly none of them touched the store. It timed the small store first and the large one minutes
later, so it measured the machine's load. And it let an answer leave one site out, which could have been
the slow one.

`bench/compare history` now keeps a pact for each size, and they take turns. Each turn drops the store from
the page cache, and times the start, the first question, and questions that follow a new batch. Every answer
must cover every site.

## On a quiet machine

48 full-size sites on 32 cores, with ingest running, at df8238e. The three turns of each size are in order.

| | 1.3 GB | 50.2 GB | ratio of the medians |
| --- | --- | --- | --- |
| all sites ready, s | 14, 12, 12 | 13, 12, 19 | 1.08 |
| the first flagship, s | 1.41, 1.23, 1.41 | 1.39, 1.20, 1.92 | 0.99 |
| flagship, median of 31, ms | 180, 142, 246 | 166, 128, 238 | 0.92 |
| flagship after a new batch, median of 5, ms | 234, 196, 303 | 244, 214, 300 | 1.04 |
| look-up, median of 31, ms | 64, 54, 87 | 78, 50, 106 | 1.22 |

The turns of one size differ by up to a factor of two, which is more than any difference between the sizes.
The look-up is just over the target. It is served from memory, as the flagship is, so we take that for noise,
but three turns do not prove it.

With five sites on a shared machine, the flagship after a batch took 143 and 131 ms with 50 GB, against 107
and 118 ms. So a small pact on fast links can see 1.1 to 1.3 times there.

## Where history does cost

We opened the 50 GB store alone, with a peer's settings, on the shared machine. It had 1.5 billion rows.

| | |
| --- | --- |
| opening it, with nothing in the page cache | 0.24 s |
| the first read of recent rows | 0.48 s |
| reading the newest batch | 15 to 30 ms |
| a checkpoint, four times | 0.2, 2.2, 5.0 and 5.3 s |
| the slowest read beside those checkpoints | 0.21 s |

A site pays the first two before it says that it is ready. To find one batch, DuckDB has to look at the
statistics of some 12,000 row groups. We hoped that a bound on `rowid` would let it skip them: it took 18 to
26 ms, no better. A checkpoint holds up the site's next batch, but no question. We changed nothing in the store.

## Making the history

It is copies of the site's own flows, moved back in time and written straight into the table. That takes about
six minutes for 50 GB. We guessed that the checkpoints were the cost, and tried one large transaction. It was no
faster (110 MB/s), and its memory grew with the file. So `--keep` saves the pacts for the next run instead.
