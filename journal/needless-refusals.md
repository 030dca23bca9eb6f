# Refusals that a moment's haste would have saved

The [outside check](outside-check.md) left one refusal unexplained. Just after all peers had been killed and started again,
a question with 6 s called two running sites unreachable, while a later one covered all. Its record had not been kept.

## Reproducing it

I suspected stale suspicion: a root tries a lost site ever more rarely, up to every 4 s, and a peer that starts dials only
its neighbours. **At 13 sites that was wrong.** In the simulator no root failed to find a site that had returned to an empty
cell. A starting peer also calls its witnesses and other keepers, which in so small a pact is everyone.

So I measured how much time a refused question had left when enough sites were ready. `RestartsTest` kills 13 peers and starts
them over 12 s, with questions all along. In 200 simulated restarts, 35 questions were refused with 1.8 to 2.0 s left, of
which 0.96 s are kept for the round and the reply. The same loop on real processes gave 3 refusals with over 1.5 s left.

| cause | now |
| --- | --- |
| A site that was still starting was asked again once a second | At a tenth of the time left to the ceiling, down to 200 ms |
| So was a custodian that had resigned because it was starting. **Meanwhile its cell's sites are named `unreachable`**, though they run | After 200 ms |
| At 60 sites the first suspicion was right after all: a root found the only live site of a cell too late | While a cell has no custodian, the root tries three of its members at each review, each at most twice a second |
| A root that once had too few sites waited up to 5 s for the rest, unless nobody was missing. It also waited for a `stale` site, which had said no. The outside check found this one | It waits only for sites that may yet contribute |

The second fits the unexplained refusal, but without its record that is an inference.

Ten restarts of 13 real processes on four cores of a shared machine, one run of each build:

| | refused with over 1.5 s left | from enough sites being ready to the answer: p50, p90, p99 |
| --- | --- | --- |
| 7fb57d9 | 3 | 1.11, 1.70, 3.06 s, of 631 |
| 224978c | 0 | 0.69, 1.29, 1.61 s, of 641 |
| a1b9929, with all of this page | 0 | 0.53, 0.86, 1.48 s, of 617 |

## A special case that was needed

`CellCollection` had three ways to ask a site: at first, as a newcomer, and again after `recovering`. `Turnout` has one: go
over the roster, and ask whoever has no open call and has given no final reply. I also dropped the rule that this stops once a
round has begun, which looked like an ornament.

It was not. In the surge of `simulate attack --sites 300`, a site that got ready was then asked by all 200 open queries at
once, and stayed behind for ten seconds. The share of healthy sites covered fell from 99.995% at worst to 99.943%. No test
failed; comparing the figures showed it. I first blamed the [earlier understudies](mute-members.md), but a build that held
those back gave the very same figures. The rule is back. With only the asking stopped, the worst of six seeds had 99.959%; with the open
repeats cancelled too, as before, 99.988%. `RestartsTest` now guards it.

## After a partition

The outside check then saw two cell-mates call each other unreachable for 6.5 s after a partition of 7 s had healed. That is
when Linux retransmits: at 6.2 s, and next at 12.6 s. A silent link is dialled afresh after 6 s for just this reason, but the 6 s
counted from the latest suspicion, which can be late in two ways.

- A notice expects no reply, so TCP may back off for seconds before any call raises a suspicion.
- One direction heals first. Its frames keep clearing the suspicion, while nothing gets out.

Both were worked out from the code; the record does not say which it was. My first test passed without a fix, because
**the simulator was too kind**: it capped the backoff at 3.2 s. With the cap gone, a test of each fails (`CallsTest`). Now the
6 s count from when the link was last heard, and begin anew only once a probe has come back.

## Left as it is

After a cut of 3 to 6 s, questions may still wait about 3 s for TCP. Dialling sooner would drop the queued rows of a link that is
only congested, so I did not try it. For about a second after a partition, the outside check also saw answers leave out healthy
sites (8 of 15,622), probably behind a custodian whose own links had not yet come back. That guess was right, and [both are now mended](healing.md),
as soon as anyone has noticed the heal.
