# A pattern of thousands of logs took minutes over one rotation

**Fixed.** Needless gaps, as far as the time grew faster than the logs. It was [seen without a test](../proving-continuity.md).

**How it showed.** 2,600 logs took 172 s over a rotation, and had not caught up 241 s after one during a stop. Answers have the gap `not_stored` meanwhile.

**Cause.** In a profile of 1,000 logs, 48% of the samples were look-ups of bookmarks, of which each step makes several. Each entered all of the batch log's lines into the ledger and rolled that back, and a rotation adds thousands of those.
Another 15% went to finding a renamed file among all the process's descriptors, of which each resting log has one.

**Fix.** `KnownPositions` answers from the batch log in memory, and keeps what the ledger has said until the database's next commit. A follower asks the handle that it had on the file where that has gone.

| seconds, on three shared cores, with five lines a log | first lines | after a rotation | after one during a stop |
| --- | --- | --- | --- |
| 1,000 logs, before | 26 | 68 | 70 |
| 1,000 logs, after | 24 | 36 | 37 |
| 2,600 logs, after | 69 | 95 | 153, beside a build and other tests |

That is one run each, in 1 GB, and the two changes were not timed apart. Every line was stored, and no gap stayed.

**What stands in the way.** Each log's batch is a transaction of the database, of about 25 ms, since it enters hashes. So a round over 2,600 logs that all have lines takes over a minute. Only committing many logs' batches together would change that, and it was not tried.

**Wrong guess.** That the commits were the cause. They were under a quarter of the samples.

**Test.** None shows the time. `BatchLogTest.aPositionIsTheLastOneWhereverItsBatchIs` holds the memory to the ledger.

**Cost.** Up to 4 MB of the heap for positions that were looked up, and those of the batch log.

**Attempt to break it.** A model tester took six rotating logs through eight undone imports and erasures, with reloads and two kills. All 10,266 lines were stored once, with one `unwatched` gap that was not traced. Failed commits and retention were not tried.
