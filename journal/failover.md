# Losing a custodian: twins, hedging, and who gets a role

## The problem

About one query in eight loses one of its 64 custodians, so the p99 is the time of such a query. In
simulation the flagship's median was 2.0 s and its p99 4.9 s, with nothing overloaded. The gap is
noticing the loss (up to 0.9 s for a stall), dialling the successor, collecting the cell again, and a
second round.

## Options, all built

`./muster simulate attack --sites 2100 --seconds 100`: 64 cells, the attack's churn and links, 700
queries at 7 a second, with batch sizes set to what the real engine sent at the time. A p99 of 700
queries is the seventh slowest, so differences of a few tenths are noise.

| option | commit | seed | p50 s | p90 s | p99 s | misses |
| --- | --- | --- | --- | --- | --- | --- |
| Succeed a custodian once it is suspected | | 1 | 1.76 | 2.54 | 4.61 | 0 |
| | | 2 | 1.78 | 2.91 | 5.02 | 0 |
| Twins: two custodians in every cell | 4f2f31c | 1 | 5.46 | 18.2 | 19.1 | 3 |
| **Hedge: appoint the successor once a probe is overdue** | 31356ef | 1 | 1.73 | 2.40 | 3.89 | 0 |
| | | 2 | 1.76 | 2.82 | 4.55 | 0 |
| Hedge, and keep links to every owner's heir | 0cfccad | 1 | 1.67 | 2.26 | 4.03 | 0 |
| Give roles without regard to link speed | 5eb708c | 1 | 2.98 | 8.13 | miss | 353 |

**Twins lose badly.** Each site sends its contribution twice, and a large site on 20 Mbit/s was
already using two thirds of its link. We had expected them to cost something and still win the tail.

**Hedging is kept.** It gains about half a second at p99 on both seeds, and added no measurable
bytes. A needless successor costs one cell's work; a needless *suspicion* would leave a healthy site
out of an answer. So the two have separate thresholds.

**Links to heirs** save a handshake in a failover, and may be worth a tenth of a second. They about
double a peer's links, and descriptors were already short with 3,000 peers on one machine. Removed.

**Roles go by capacity.** Without that, every track has a dozen thin custodians, each taking in
megabytes for each query, and half of the queries miss. Lanes (several custodians to a cell) answer
the same problem by splitting the load. We did not build them: with roles on fast links the busiest
peer carried 74 Mbit/s, and each further role is one more peer whose loss costs a round.

## Noticing silence

- Heartbeats on 90 links every second would cost a peer about its whole idle budget. So only peers
  that are awaited are probed, and ever less often as a call ages.
- A suspicion outlasts the query, and the first peer to find a stall tells its neighbours, who each
  check for themselves. Otherwise every one of a cell's 32 custodians would lose a query's time to
  the same stall.
- The wait for a probe's reply is the link's round trip plus 400 ms, stretched for all links when
  any reply comes late.

## Sites that have just started

With churn, some 30 sites of 3,000 have started within the last 20 s, and run cold code on an empty
cache. Waiting for them like the others would let them set the pace of every query. A custodian gives
a site that has just arrived 600 ms beyond its cell-mates, and then names it as late. This was
reasoned from how slow cold peers were in the first rehearsal, and not measured on its own. It
trades against coverage, so the benchmark's count of healthy sites is the check on it.
