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
- **Still open:** one question of that run takes 15.9 s. It looks like the mirror image, a request that waits
  on the cut link until the link is dialled again.
- **A lost note.** A note sent without a reply could stay lost for a minute if no batch followed. It is now
  confirmed after 20 s. Confirming after 10 s doubled the replies at a site whose batches drift.
- **A light round that began on a promise** stopped watching its custodians once their seals proved small,
  though it still had to fetch from them. This was found by reading, and no test reaches it.
- **The packing had changed** under an unchanged version of the links. `WireVersionTest` now ties the two.
