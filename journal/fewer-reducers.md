# How many reducers a large pact needs

## The problem

Two things were in doubt before a run of 3,000 sites. [A peer may send another cell only 1.43 MB an hour](bounding-an-accomplice.md) for one asker, and whether honest questions meet that had only been simulated. And nobody had counted which layouts the hunt gets there.

We took what 47 full-size sites send for 160 of the hunt's questions (`RecordedCell`), which are 166 passes. Each was merged with and without the flooded site, and dealt by the layout that 64 such cells would get.
A second recording had every heavy shape, the hunt's other shapes but for look-ups, and those of `practice.sql` and `unseen.sql`.

## What a wide pass costs

These are counts for a pass with 64 reducers, of which the hunt had 76. In a mean one a cell sends 970,000 rows in 4.3 MB, and seals 710,000 in 3.6. A calm cell makes one or two seals, and one in a surge about three.

| | with one seal | with three | the least |
| --- | --- | --- | --- |
| rows unpacked, millions | 215 | 215 | 124, which is each twice |
| rows packed after the sites, millions | 91 | 91 | 0, if sites could [cut their own](a-cheaper-shuffle.md#forwarding-the-sites-pieces) |
| MB on the network, and MB hashed | 1,010; 1,740 | the same | 550; 830 |
| blocks, each a frame with four digests | 4,096 | 12,288 | 4,096 |
| signatures made, beside the sites' | 260 | 520 | 260 |
| the engine's garbage, GB | 11 | 11 | |

The rows cost about 7 ms at the mean site. The blocks and roles cost about 1 ms by our estimate, however few rows they have.

## Three faults of the layout

- **Small passes had 64 reducers.** A block was thought worthwhile from 1,000 rows on. So a scout with 47,000 rows in a cell took 4,096 blocks of 3 kB, and waited for the slowest of 64 peers, each of which had 7 ms of work.
- **The largest had 128**, from 2 million rows on. A seal has 64 buckets, so it was unpacked, dealt and packed again, at the aggregator and at its checker. That took 120 to 250 ms each time, and the second reducer of each cell had to open its links. Those were the slowest passes.
- **Layouts went by rows alone.** A flooded site's 50,000 whole records could go to one reducer, and are more than any account holds. Its whole cell was then `declined`.

Now a block is worthwhile from 125 rows for each cell, a second reducer from 64,000 for each cell, and one seal gets enough reducers for eight of its blocks to fit in an account. Pacts of up to eight cells keep their layouts, and a root can take no more of a seal than before.

| reducers | 1 | 2 to 8 | 16 | 32 | 64 | 128 | blocks for one seal in each cell, a pass |
| --- | --- | --- | --- | --- | --- | --- | --- |
| passes, before | 75 | 4 | 3 | 4 | 76 | 4 | 2,180 |
| now, worked out from the same sizes | 79 | 14 | 6 | 7 | 60 | 0 | 1,660 |

Dealing seals again was 4.8% of the engine's time after the sites, and is now 1.1%. Nothing here was run on a real pact of that size, so the gain in waiting is not measured.

| other options | why not |
| --- | --- |
| 32 reducers for a million rows in a cell | Counted: it saves 0.5 ms at a site, but each reducer and checker would take 160 ms for 80, on the path of the answer |
| Partitions that are ranges of keys | Gaps would take 6 bits less, which is a sixth of a seal. But a flood from one network would be one block |
| A partition from which the key's lowest bits follow | The same bytes without that risk, but only for keys that are not dealt by prefix. Counted: 5% of all bytes, for 4% more of the engine's time |

## Whether honest questions fill an account

**None of the recorded ones does, but [one that was found later](#one-question-that-does) would.** These are the kB that one peer sends one other cell for a pass, under the earlier layouts.

| | median wide pass | the largest |
| --- | --- | --- |
| the hunt, from a flooded cell | 109 | 477 |
| the other recording | | 591 |
| from a reducer, for a later stage | 0 | 71 |

An analyst's questions fall on 32 aggregators in each cell. We drew them at random from the 166 passes, 2,000 times. No account was full in an hour of 126 questions, and one in 2,000 hours of 360.
One site that asked 1,200 questions in two minutes would have a ninth of them move to another aggregator in a flooded cell.
A checker is in its holder's cell unless every fast member there is slow, so its parcels are free. In a pact of 72 sites an account holds 60 MB.

## One question that does

I first reported that the hunt was safe. Then two runs of 768 real sites each refused the same one of their steady questions: `hosts_ports_and_sites_per_source` over 19 minutes, with no filter on the direction. The recording had only other forms of it.
Its second pass sends each leader's distinct destinations, ports and sites, dealt by the source alone. Most reducers took under 2 s, and eight from 2 to 6.

Replayed on a recorded cell, with a hint from one site's findings, that pass has 4.5 million rows in a cell, and the largest partition has seven times its share. **One cell would be sent 1.6 MB, which is more than an account holds at 3,000 sites.** In one pass it is 3.9 MB.
Every cell would then try four aggregators, and be `declined`. With 16 cells that reducer's slice did not fit and fell back to DuckDB, which may be the 460 `heap_full` fallbacks that both runs counted. With 64 cells it would have 10 million rows, and miss the deadline even with a larger account.

No layout helps, since the rows of one key stay together. The plan should deal them by the source and the counted value, and add the counts in a further stage. That is [an open bug](bugs/busy-source-overloads-its-reducer.md).
