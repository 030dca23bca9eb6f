# Leads on the engine and the core

Independent model testers left these suspicions at 6c7137c4. "Read" means that the verdict rests on the code alone.

| lead | verdict |
| --- | --- |
| `to_char(ts, '')` gives an empty text, where PostgreSQL gives NULL | True, and fixed. `formats.test` has it |
| `PlanExecutor.collectedIfSmall` holds up to 2,000 rows for each join, unreserved | True, read. They are now reserved once collected, or left to DuckDB. No test shows a crash from it |
| The tables of `GroupKeys.FirstCodes` are uncounted | True, read: 4.5 bytes for each address and key. They are now reserved. No test shows a crash from it |
| A site is `failed` for lack of memory, in a `NOT EXISTS` over 4.6 million flows, or with a blocklist of 900,000 at 700m | Not run again. No crash and no wrong row: the site is named. If the terms need it, the question [now gets a 422](bugs/large-questions-were-refused-for-coverage.md) |
| A replay is refused if its snapshot's blocklist was withdrawn, though it read none | True, read, and not fixed. It gets a 410, and no wrong rows |
| A fetch outlives its client | No longer, read: `QueryCalls` cancels it |
| The asker keeps each open question's lists | [Fixed earlier](bugs/waiting-questions-kept-uncounted-lists.md). A peer of 680m bore 200 of 11 MB in `checks/crowds` |
| A trial outlives a hang-up | Harmless, read: a trial is now an empty job |
| One acceptance covers a later loss | A tester reproduced it. It is a bug of recovery, and not of the engine |
| Scoped questions for a site that is down count as load; a surge for one site may go unseen | Not settled. Either would cost answers, and not rows or peers |

## What the accounts still miss

The [alarm](heap-alarm.md) logs the accounts when it rings, but a peer that [fills its heap within 2 s, outside any job](bugs/waiting-imports-ended-the-peer.md), still ends without them.
Runs from DuckDB and replaced dictionaries [are still uncounted](bugs/heap-that-was-not-granted.md), and only the alarm stands behind them.
After an internal error, `Task` [gives no result](bugs/peer-went-on-after-an-internal-error.md).

Doubling 27 pieces of SQL at 680m ended no peer. Planning 4,096 `WITH` queries rang the alarm, and got a 429. Planning 256 joins, or 256 tests of the blocklist, took until the deadline of 40 s.
