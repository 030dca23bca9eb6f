# Tracks: every hop of a query is direct

## The problem

A peer cannot keep 3,000 links warm, and a handshake on a query's path costs two round trips. The
starting design gave each peer a link into every cell, so that any key is two hops away. Counting
the steps of the flagship that way gives about 22 hops, and at 110 ms for the slowest link of each
fan-out, 2.4 s of the 5 s allowed. Every relay is also one more peer whose failure stops the query,
and all rehashed rows cross the network twice.

## Options

Counted, not measured.

| option | hops for the flagship | links of a peer | peers that can fail a query |
| --- | --- | --- | --- |
| Any peer owns any key; two hops | about 22 | about 175 | 129 and their relays, nearly everyone |
| Any peer owns any key; dial on demand | 13, and 5 handshakes | towards 3,000 | 129 |
| **Tracks** | 13 | about 90; some 400 at most | 64 |

A key falls on one of 32 tracks, and a track has one owner in each cell. The 64 owners of a track
keep links to one another. The root is the owner in the asking peer's own cell, so that hop is
direct too.

The price is coarser balance. Two queries on one track share all their custodians, and a successor has no
links on its new track; it dials while it collects its cell.

At first each track simply took its best-ranked member, so a peer owned 0 to about 5. We thought that
harmless. On real machines the owners of three were the ones that fell behind
([attack-runs.md](attack-runs.md)), and tracks are now dealt evenly. That also brought the most links of
any peer at 3,000 sites under 170.

## How many tracks

The 32 was a guess, and was measured only afterwards: `simulate attack --sites 1000 --seconds 30` at c8306e6, with
`MOST_TRACKS` changed. Each cell gives seeds 1 and 2. That pact has 32 cells, so more than 32 could not be tried.

| tracks | steady p99, s | surge: answers | surge: misses | surge: p99 of the answers, s | busiest peer when steady, Mbit/s |
| --- | --- | --- | --- | --- | --- |
| 1 | 7.1, 4.9 | 153, 145 | 104, 115 | 19.7, 19.6 | 339, 339 |
| 4 | 3.0, 3.9 | 374, 356 | 0, 0 | 17.9, 17.5 | 165, 145 |
| 16 | 3.2, 3.1 | 562, 501 | 0, 0 | 10.6, 11.5 | 64, 84 |
| **32** | 3.5, 3.7 | 646, 636 | 0, 0 | 9.0, 9.0 | 57, 52 |

The steady load cannot tell 4 from 32, and our first trial, which had only that, suggested that the number hardly
matters. A surge can: the tracks are how many peers of a cell share a custodian's work. Sixty-four at 3,000 sites, where a
cell has 47, might gain a little more, and was not tried. Nor were the two designs without tracks.

## Thin links

A cell's contributions are megabytes. The starting design weighted ranks by declared capacity. With
weights of 20 against 1,000 and a fifth of the sites thin, a thin site wins 0.5% of places, and so
27% of tracks have one among their 64 owners. That is a quarter of all queries, so ranks have two
strict tiers instead: a thin site owns a track only if no fast one in its cell is alive.

## Keepers

An answer's keepers follow from its hash, so they would be anywhere, behind cold links. But the ID
has a salt. The root tries salts until the answer falls in its own cell: 64 short hashes on average.
The cost is that cells with busy analysts keep more answers, which is why this was [later undone](spreading-answers.md).

## A trap avoided

A peer that warmed the links of the tracks it owns *among the live* would, as the first to start,
own all 32 and dial the whole pact. Warm links follow the roster alone.
