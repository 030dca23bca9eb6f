# Reviewing the fast paths

The work for the surge was written quickly, so someone who wrote none of it looked for broken promises.
The machine was shared.

**No wrong answer was found.**

| tried | against | different |
| --- | --- | --- |
| 5,995 fuzzed queries, half on logs six times the usual size | PostgreSQL | 0 |
| 3,961 aimed at `<>` joins, HAVING, LIMIT and sifted joins | PostgreSQL | 0 |
| 389 such on 25,000 flows a site, with their batches put through convoys | PostgreSQL, and the bytes sent | 0 |
| 1,626 sliding totals on 309 snapshots, from four threads, with ingest and cancellations | a replay from the store | 0 |

**What was found.**

- **A reply stuck on a cut link.** `simulate fan-in-collapse --sites 100 --seed 2` refused a question at its
  deadline. A reducer's slice waited on the cut link, while renewals through a relay found the call held, so
  it was never put again. Now a call whose reply is waiting is forgotten when its route changes. The same
  strike is then answered 6.8 s later. Our first fix only dropped replies that had not begun to leave; a test
  with a large reply showed that this was not enough.
- **A request stuck on a cut link.** One question of that run still took 15.9 s. It was the mirror image: a
  request that is queued is not renewed, so it waited until the link was dialled again. Now it is sent again
  when its route changes. With that fix put on a5f88f7, the same question under the same strike takes 5.7 s.
- **A lost note.** A note sent without a reply could stay lost for a minute if no batch followed. It is now
  confirmed after 20 s. Confirming after 10 s doubled the replies at a site whose batches drift.
- **A light round that began on a promise** stopped watching its custodians once their seals proved small,
  though it still had to fetch from them. This was found by reading, and no simulated fault reaches it.
  `RoundsTest` now plays the custodians by hand, and fails without the fix.
- **The packing had changed** under an unchanged version of the links. `WireVersionTest` now ties the two.
