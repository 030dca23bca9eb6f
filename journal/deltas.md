# Deltas: a surge through thin links, without a carrier

## The problem

The first dataflow got a surge through 20 Mbit/s links with [convoys](convoys.md). Those passed rows through a cell-mate that had no role in their queries, so they
went with [the rebuild](pushed-dataflow.md#what-was-lost). An independent review then showed that a simulated surge left out healthy sites again: the largest sites
on thin links fell behind, and were named as late.

## The options

| option | rows go only to a role's holder | result |
| --- | --- | --- |
| convoys again | no | not allowed |
| deltas against what the same aggregator was sent earlier | yes, but it would keep them beyond their query | not built |
| **deltas among the contributions that wait for the same aggregator** | yes | kept (`DeltaQueue`) |
| those, and the queries of a busy pact *travel together*: all that are asked within 400 ms take one slot, and their aggregators ask at one moment | yes | no gain; removed (`d1051f87`) |

The encoding is that of the convoys. The aggregator restores the very bytes that the site signed, so exactness does not rest on it.

`./muster simulate attack --sites 300 --seconds 60`, the surge, on seeds 1 to 3:

| | answers | p99, s | healthy sites covered | frames for a query |
| --- | --- | --- | --- | --- |
| no deltas (`07ee5b18`) | 812, 806, 818 | 15.8, 15.9, 15.8 | 98.02%, 97.79%, 98.09% | |
| **deltas** (`c0daaf17`) | 868, 873, 879 | 15.6, 15.8, 15.7 | 99.82%, 99.84%, 99.87% | 3,254; 3,114; 3,231 |
| deltas, and travelling together | 869, 862, 880 | 15.8, 15.8, 15.6 | 99.81%, 99.86%, 99.86% | 3,132; 3,015; 3,137 |

Deltas bring back nine tenths of the lost coverage, and `SurgeTest` holds the three outcomes that `ConvoysTest` did. **They are weaker than convoys**, which gave 1,133 answers and a
p99 of 7.9 s here. A convoy took the whole queue, whereas a group takes only one aggregator's share of it. This model has no leased filter, which removes most of these rows from real questions.

## What failed, and wrong guesses

- **We expected travelling together to make the groups larger.** At 15 questions a second, 400 ms hold six, of which half are large. A link that is seconds behind already has that many for each slot.
  It saved 3% of the frames. Its effect on real sockets was not measured.
- **The queue held up an urgent question.** It waited until the link had drained, although an urgent frame would have passed everything on that link. `BurstTest` failed. A contribution
  that is more urgent than the group that went last now goes at once.

## Times in their own unit

Times count microseconds, but logs have milliseconds, and time buckets have minutes. A page of times is now divided by their greatest common divisor before it is packed, which saves 10 to 26 bits a value.
