# A cheaper shuffle, with every step checked

## The problem

Since [steps are checked](checking-steps.md), each merge and each stage is computed twice, and its rows cross the network twice.
In the simulator that took the surge from 9.0 to 5.5 answers a second. The aim was to make this path several times cheaper.

**That aim was missed.** The engine's part is 12 to 15% cheaper, a small step takes two frames fewer, and the bytes are as they were. This entry says why, and what is left.

Engine times are thread CPU on what 46 full-size sites send for 160 of the hunt's questions (`RecordedCell`), dealt as in a pact of 64 cells, under a small peer's JVM options.
Other work kept the machine at a load of 20 to 35, and one build varied by a fifth from run to run. So all builds were loaded into one JVM, and took turns at each pass. Two copies of one build then agreed within 1%, and a difference of under 2% means little.
Every answer had the same hash in every build.

## Forwarding the sites' pieces

The first idea was that sites cut their rows by partition and sign the pieces' digests. An aggregator would only screen and forward them, and its checker would need no rows.
A model with a simpler format had put the reducers at 26 to 32 ns a row. We tried it with the real format and rows, on the 77 passes that have over 100,000 rows. They have 1.1 million on average.
The program is in the commit "Measure what forwarding the sites' pieces would cost".

| for one cell and pass | merging | forwarding |
| --- | --- | --- |
| the sites send, kB | 4,837 | **7,077** |
| the largest site sends, kB | 264 | **351** |
| all hops together, with the checkers', kB | 18,200 | **21,200** |
| the sites pack, ms | 15 | 40 |
| the aggregator, and its checker, ms | 60, 60 | 15, 0 |
| the reducers as they are, and their checkers, ms | 51, 51 | 401, 401 |
| of which unpacking | | 27, 27 |
| reducers that hash, guessed as unpacking and 32 ms | | 59, 59 |
| all, ms | **237** | 857, or **173** with such reducers |

- **Three hops of pieces weigh more than four hops of whole batches.** A piece has a sixty-fourth of the keys, so each gap takes six more bits, and a small site's piece is mostly headers. Merging gives the six bits back, and removes a quarter of the rows.
- **The cost moves to the wrong sites.** Slow sites and thin links hold no roles, and they set the pace. The largest would send a third more, on a link that is full already.
- **A checker without rows cannot confirm the screening.** An aggregator is a site too, and could pass its own negative counts. So every reducer would have to screen again, and check that each row is in its partition. The table leaves that out.

At best it saves a quarter of the CPU, for a sixth more bytes and a second path. It was not built.

## A checker that works beside its holder

A holder showed each large step to its checker as it began, and the checker kept its result until the signed step came. That is in the commits "Have a checker work beside its holder, and enclose small inputs in the exhibit" and "Preview a step by its rows, which is what its time depends on".

The simulated hunt at 376 sites, under the steady load. Each cell is p50 and p99 in seconds, and then the frames for an answer where they were noted.

| | costs times 0.4, seed 1 | seed 2 | costs as measured, seed 1 |
| --- | --- | --- | --- |
| before | 1.72, 3.71; 2,515 | 1.64, 3.72 | 5.89, 15.2; 3,814 |
| **inputs enclosed in the exhibit** | 1.66, 3.30; 2,407 | 1.63, 3.47 | 4.36, 12.9; 3,162 |
| and previews | 1.69, 3.38; 2,451 | 1.69, 3.45 | 6.97, 15.2; 3,944 |

The last column is at the pact's limit, where one run says little. **Previews gained nothing, and were removed**, [for a time](checking-beside-the-reducer.md). We had counted the check as following the step.
But a seal's check overlaps the reducers' work, and a stage's check overlaps the trip to the root and the last stage. Distance is 1 s of a 1.6 s wait, and the engine about 60 ms.

Enclosing was kept, up to 64 kB. The simulator's batches take few real bytes, so it encloses all inputs, and overstates the gain for large steps. Its first run also made no previews for that reason, while their threshold was in bytes.

## Fewer passes over the rows

Each line adds to those above it. Times are ns for each row that the sites sent.

| | merging | reducing | ms a pass |
| --- | --- | --- | --- |
| before | 57.4 | 46.2 | 51.6 |
| sort a range by all its key's lanes at once (`WordSort`) | 59.3 | 49.1 | 54.0 |
| copy each group's first row, and add only the others (`Folding`) | 57.4 | 46.7 | 51.8 |
| write coded numbers in pairs. Four keys' gaps never fitted one word, so each took the slow way | 55.1 | 48.3 | 51.5 |
| compare plain keys as numbers, and search one field at a time | 54.6 | 46.4 | 50.3 |
| find a lane's bounds with one branch, and screen a page of IPv4 by its range | 51.3 | 43.7 | 47.3 |
| rank a merge's texts once (`RankedTexts`) | 50.0 | 43.7 | 46.7 |
| ranges of 16,384 rows, in steps that suit the number of batches | 48.5 | 42.8 | 45.4 |
| read a page's numbers without an array for each field | **47.3** | **40.4** | **43.7** |

That run had every second pass. On all passes the hunt went from 52.6 to 46.4 ms, and `practice.sql` from 67.0 to 59.3. Taking `WordSort` out again cost 2.5% and 0.8% there, and the pairs 1.5% and 0.7%.
Ranked texts saved a tenth on a shape with the site's name in its key. They should save more with 3,000 names at a reducer, which was not measured. A site's bytes are unchanged, as `PackingTest` demands.

| tried | result |
| --- | --- |
| `Math.min` and `Math.max` over a lane | 1 ns a row each. We had expected vector instructions |
| Reading coded numbers in pairs | No gain |
| Fixed widths between roles, for up to 4 or 8 wasted bits | 1.7% and 3.8% less CPU, for 2% and 7% more bytes |
| Reading a batch where it lies, without the copy | No gain |
| Making room for a whole range or slice at once | 4% slower |
| Ranges of 4,096 rows | 3% slower |
| Loading four rows ahead in the radix loops | A fifth of those loops, or about 3% of all. Not kept |
| Skipping a merge that is no simple aggregate and removes few rows | Not built. One recorded shape has such a merge, a sum of decimals |
| 8,000 rows for the least block, in place of 1,000 | Not built. By our count it saves a sixth of the blocks, or 0.06 ms at a site |

## The distance from the limit

On this machine, even a loop that only copies picked numbers takes 0.86 ns a row, and one pass of a radix sort 1.6. A simple merge takes about 38 ns:

| unpack | screen | find and copy ranges | sort | add | deal | pack | allocate, and the rest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8 | 1.5 | 3 | 10 | 1.5 | 3 | 8.5 | 2.5 |

Each part is a few such loops, and no method has 7%. Perhaps a further fifth is to be had. The bytes are near their limit too: an address takes 28 bits, much of which is the random low halves of IPv6.
Dealing into 64 buckets adds 15% to a seal. One waste is left: an unsorted address column that mixes IPv4 with IPv6 above `8000::` took 54 bits for its high half, in one shape of `practice.sql`.

Some shapes cost far more a row, for reasons outside the merge. Decimals and quotients are texts, and took 1 to 9 µs a row. Keys with more than 4,096 different texts took about 0.7 µs.

## What would give several times

- **Fewer rows.** All that is above is paid for each row that a site sends.
- **Checking a sample**, which the next section measures.
- **A cheaper check of seals.** Sums can be checked by a random linear fingerprint, with no sorting or packing. We estimate 17% of this path's CPU, and no bytes. It does not work for `DISTINCT`, `min` or `max`.

## What a sample would gain

This is the simulated surge of 30 s at 376 sites, with leases and the earlier admission. All of a peer's costs were multiplied by 0.4, to stand for the target's cost. The machines' tunnels kept their price, which weighs bytes heavily.
The sample was a patch that checks the root and a sixteenth of the other holders, drawn beforehand. So it is a bound, and not a safe design. Each cell has seeds 1 and 2.

| checked | answers a second, before the draining | missed | CPU ms for a site and answer | MB an answer |
| --- | --- | --- | --- | --- |
| every step | 15.3, 18.0 | 33%, 45% | 9.6, 9.1 | 78, 66 |
| a sample | 18.0, 20.2 | 0.1%, 0.4% | 7.8, 7.8 | 45, 42 |
| none | 20.1, 23.0 | 0.1%, 0.2% | 7.4, 7.3 | 40, 36 |

**So checks cost a fifth to a quarter of the rate there, and could decide whether the target is met.**
Sampling was not built. It lets one liar change an answer again, and these costs are assumed, so it should wait for real peers to show the same.
The simplest sound form has the root draw lots once a holder has signed, and always have its own steps checked. A root with one accomplice could then skip a check. To prevent that the asker must draw, which is one more round trip.

## Still open

[The last check still misses a deadline](bugs/last-check-misses-the-deadline.md) on links that keep breaking. Enclosing moved the median there from 8.26 to 8.12 s, and p99 from 17.8 to 17.7.
Four questions of 600 were refused, and one before. Steps that peers of unequal memory compute differently are disputed as before.
