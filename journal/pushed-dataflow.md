# A pushed dataflow on a hash table

The last commit with the first dataflow is `4ecab805`, and the first with this one is `b4132811`.

## The problem

The first dataflow pulled whole results from behind barriers. An aggregator waited for its cell, merged it once, and served slices of that merge
when reducers asked for them. Outside testing showed two costs. A cell's rows had to fit in one message of 48 MB, so ordinary questions failed at 3,000
sites though they worked in every small pact. And each kind of delay had been given a remedy of its own: a review counted 44 mechanisms.
[The ablation](ablation.md) then found that most of them were worth no more than a change of seed.

## The design

[ARCHITECTURE.md](../ARCHITECTURE.md) describes it. These are the choices, and what they replaced.

| choice | instead of | why |
| --- | --- | --- |
| Every role is an item that is kept at a live owner of a key (`Put`) | separate failover for roots, aggregators and reducers | One rule does for all three |
| An item can be updated, and reported on (`Session`) | a new call for each step, and long polls | Only the newest value counts, so a lost frame needs no special case |
| A cell makes several seals that share no site | merging the cell again for a latecomer | Nothing is merged twice, and most rows move while a stalled site is awaited |
| Blocks are pushed before the manifest is chosen, and a round names those that count | promised seals, and rounds that start ahead | A reducer keeps each seal's blocks apart, so it is safe to send too much |
| Blocks go in chunks, against credit, and spill | one message | No size limits a query |
| Steps sign the sum of their blocks' digests | signing only seals and the answer | A list of digests would be 64 times 64 entries. The sums let `muster verify` follow the chain with one entry for each step |

A stage still runs only when all of its blocks are there. Reducers that merge blocks as they come were not built: they would have to undo a seal that the manifest leaves out.

## Old against new, simulated

`./muster simulate growth`, on the attack's steady load. The old side is `9d06441`, and the new one is `4ab3aeaa`. Their models of the flagship differ a little,
because the new one has the stages of the real plan.

| sites | seeds | p50 old, s | p50 new | p99 old, s | p99 new | links of the mean peer, old | new |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 300 | 3 | 1.55 to 1.58 | 1.50 to 1.54 | 2.32 to 2.47 | 2.39 to 2.49 | 49 | 57 |
| 1,000 | 6 | 1.79 to 1.86 | 1.79 to 1.84 | 2.77 to 3.05 | 2.83 to 3.14 | 75 | 99 |
| 3,000 | 1 | 2.32 | 2.38 | 3.85 | 4.15 | 113 | 138 |

So in a steady load the new dataflow is as fast as the old, and **no faster**. We had expected early seals to shorten the tail. The slowest questions lose an aggregator or a reducer,
and that costs one detection and one repeat in either design.

## Should reducers be the aggregators?

In the old dataflow they were. Slots now come in pairs: aggregators own one, and the root and the reducers own the other. We ran both, on six seeds at 1,000 sites.
The other design is this one with `Cells.partnerOf` returning its argument, so it has no commit of its own.

| | p50, s | p99, s | the slowest 5%, s | links of the mean peer |
| --- | --- | --- | --- | --- |
| on the same peers | 1.83 to 1.91 | 3.06 to 3.44 | 2.92 to 3.21 | 87 |
| **on partners** | 1.79 to 1.84 | 2.83 to 3.14 | 2.70 to 2.98 | 99 |

Partners won on every seed, by 0.23 s of p99 on average. The price is links: at 3,000 sites a peer keeps 133 on average and 280 at most, where the test's limits had been 100 and 170.
No owner can stay under 170, since it needs its 46 cell-mates and two peers in each of 63 other cells. `CellsTest` still holds all other links to the old limits.

## Large rows

A cell of 47 full-size sites, with 1 GB of heap each, on one busy machine. The mean site sent 6.5 MB, in 826,000 rows that no merge shrinks.

| | wait |
| --- | --- |
| as first built | 63 and 65 s |
| splitting sooner, and merging 12 MB at a time | 20 and 23 s |

The first version almost never split the cell. It projected the total from the sites that had replied, and counted what it had already accepted as a reason to go on. But small sites reply first,
so the projection stayed just under a limit that kept rising. One aggregator then took most of 300 MB in a single merge, which no longer fitted in memory. `./muster chaos large` repeats this test, with kills.

## What was lost

**Convoys are gone.** A site with a busy link used to send several queries' rows together, as differences, through one cell-mate. That peer saw rows of queries in which
it held no role, which the new design forbids. Where links are the limit, convoys had been worth 8.7 s of a surge's p99. We deleted `ConvoysTest` with them, and an independent review found that
three of its four cases had tested an outcome: that a surge of 200 analysts at 48 simulated sites leaves out no healthy site. Those three failed, until [deltas](deltas.md) took the convoys' place.

Backup reducers are gone too. If a whole cell is lost together with its reducer, its sites are now named as missing, and the query takes 4 to 7 s longer while the root tries each of them.

## What failed, and wrong guesses

- **Spilling did nothing at first.** Spilled rows are a `ByteString` over a mapped file. Protocol Buffers 4.34 and later silently copy such a buffer onto the heap. Every test of whole queries passed, and only
  a unit test that asked where the bytes were showed it. The build stays on 4.33. A later upgrade needs batches that refer to their files.
- **A root could spin.** When no peer was left to be a reducer's backup, the attempt asked for another review, which tried again at once. One of 200 seeds found it.
- **A mute site was learned too slowly.** An aggregator that is third in rank is rarely used, and needed two whole waits to learn. We blamed the length of a backup's wait, and then had roots share what they saw.
  Neither helped. Keeping the request open after the first miss did.
- **We guessed that a site which comes back reopens a complete cell, and so makes the tail.** Not waiting for it moved the p99 by -0.13 to +0.24 s on four seeds, so that was left out. [At 10,000 sites](growth.md#cells-that-reopen) the guess was right.
- **A hostile reducer's lies could not reach an answer**, so the planted bug that takes out the comparison of digests went uncaught. It now pushes one block and signs for another.
