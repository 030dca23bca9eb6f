# A gateway for thin links

## The problem

The largest site sends about 135 kB for a question, and a link of 20 Mbit/s carries that 18 times a second. [Deltas](deltas.md) shrink the contributions that wait together:
to 112 kB in groups of 4 passes, 81 in groups of 16, and 59 in groups of 64. But only those for one aggregator could form a group, and a large cell has 32 aggregators.
So a queue of 5 s gave groups of about three.

## The design

Once a contribution has waited 300 ms for the link, the site sends the 16 most urgent ones to one cell-mate, as deltas of one another. That *gateway* restores them, and passes each to its aggregator.
The site itself reports its signature to each aggregator, with the block's name. The aggregator ends its request when it has rows that match.

| choice | why not the other |
| --- | --- |
| The site reports, and the gateway carries only rows | The signature covers the rows and the snapshot, but not the roster's news or the warnings in a reply. A gateway could alter those |
| The end of the request is the only acknowledgement | One that came through the gateway could be a lie, and would add three trips. Now a crash, a pause, a refusal and a lie all end alike: after 3 s the site sends directly |
| The site keeps its request open until then | If it had replied, the aggregator would have to ask again, and the site might have dropped the rows, or take the request for a replay |
| Deltas only within a group | Deltas from earlier groups would reach about 59 kB, but the gateway would have to keep rows beyond their delivery |
| A gateway that failed most of a group is not drawn for a minute | Otherwise one hostile cell-mate would cost 3 s in each of its terms |

The gateway is drawn at random every 4 s, from the cell's members on wide links. It never carries a question that it asked or that does not address it, and it is not told the questions.
The site's audit log names it first. The asker's `transit_bytes` is not charged for this reader, since the site chose it.

**The price** is one more member that sees the rows, the same bytes once more on wide links, and the encoding, which is about 2.4 ms for a pass at the site and 1.3 at the gateway.

## Results

Each line is one run of each build. The second build also has two small cuts in the engine and [batch scheduling](one-queue.md#batching-by-the-kernel), which the simulator does not see.

| surge; without, then with gateways | what binds | answers a second | p99, s |
| --- | --- | --- | --- |
| `simulate attack --sites 140 --seconds 16` | not examined | 394, then 409 answers in all | 15.2, 13.5 |
| `simulate hunt --sites 94 --flooded-sites 0 --cost-factor 0.08`, before the draining | the links, in part | 53.8, 57.0 | 7.4, 6.5 |
| `simulate hunt --sites 188 --flooded-sites 1 --cost-factor 0.25` | processors | 19.3, 19.0 | 19.2, 18.6 |
| nine real peers on four cores, with rankings, flagships and two steps only | processors | 12.7, 13.1 | 9.0, 8.6 |

In the second line the usual answer's wait for thin links fell from 0.88 to 0.44 s. Both runs had a client that timed out, and with the draining their rates are 49.4 and 42.1.
The real pact moved 3.4 MB for an answer, where it had moved 2.8, and none of its 17 checked answers was wrong.

**The gain is small so far, and the goal of 62 kB is not reached**: a group stops at 1 MB, which by the figures above gives about 81. The thin site's own bytes were not measured.
These pacts are too small to hold a very large site on a thin link, or have too few aggregators, and the simulator's deltas are better than real ones. It has not run at 3,000 sites.

It is kept because the link can bind before the processors do. In a surge of nine real peers without gateways, at about 20 answers a second, the largest site was late for 83 answers while its engine was idle. It was on a thin link, which is the likely cause.

## What is left

A giant's contributions, and any over 1 MB, do not use the gateway. So it does nothing for a flooded site on a thin link.

## Deleted

A gateway was one more member that read a site's rows, and no budget was charged for it. With every step checked, a model tester's simulated surge of 376 sites gave 11.0 answers a second with gateways, and 11.1 without.
By its count, thin links bind at 16 answers a second, and 3,000 sites reach 6: the processors are full first. So gateways were deleted, and the deltas kept. Commit 4152a8b68 has the code. Bring it back only if a pact nears that rate.

`ThinLinksTest` keeps the surge of `GatewayTest`, with the same load and limits. It misses no question and no site without them.
