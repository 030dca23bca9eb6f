# 429s for questions that would have been answered

A 429 is a miss on the main job. [The crowd](admission.md) gave them in three cases where nothing was wrong: on a
cold pact, to analysts who arrived one by one, and in `wide`'s burst.

The runs below are `bench --profile deep --sites 24 --churn 0 --no-mass-loss --warm-up 0` on 8 cores of a busy,
shared machine. Each cell is one run. A patched client started the 200 analysts over 6 s, after 15 s at 10
questions a second.

| build | cold, 10 a second: 429s of 150 | analysts over 6 s: 429s | cold, 200 at once: 429s, and refusals |
| --- | --- | --- | --- |
| before (06d821b) | **25** | **2,060** of 3,019 | **53**, 36; on a slower minute **444**, 101 |
| 200 are never a flood (3e484aa) | 0 | 0 of 1,067 | **35**, 84 |
| unless enough of them have ended; backlogs are doubted (acce626) | **8** | **649** of 1,618 | **450**, 117 |
| and the rate has stopped rising (f8271b2) | 0 | 0 of 736 | 0, 43 |

The refusals are of the first 200 questions. Cold peers on a third of a core cannot finish them in 20 s, and
that is not mended. In the third row, on a slow minute, so many waited 18 s that it was a flood by any rule.

## Why one rule did not do

We hoped for one rule: admit a question if the open ones over the recent rate fit in its deadline. The runs
show why that fails. **The recent rate is two to ten times too low just when it is needed.** Cold peers gave 1
answer a second for 4 s, and 20 a second 5 s later. Warm ones under a rising load gave 6 a second with 130
open, which predicts 20 s; those questions took 7 s. Measured against a flood of three times the best rate,
the analysts' first five seconds look *worse*.

So there is no telling them apart until the queue stops growing. What we do know is the size of the crowd that
the pact is built for. The first build simply called no queue of up to 224 a flood, until real waits reached 90% of
the deadline. It is the simplest, and in these runs the best. It lost because it failed `CrowdTest`: a flood on
a pact that serves 5 a second then waits up to 40 s, where the test allows 12.

So a short queue can still be a flood, on three conditions: it grows fast, at least two have ended for each
seven that are open, and the rate is no longer rising. We first had only two of them, and the third row is the
result: a cold start passed for a flood, and the verdict was still in force when the analysts came.

## What that broke

The overload drill on two cores, where the pact serves 10 a second, then **failed** with 86 late refusals. The old
build passes there. A real flood was seen only at 224 open queries, which is 22 s of work. And a flood that was
already known let its queue fill again whenever the rate looked unknown.

Now a known flood gets no benefit of the doubt. Nor does a pact whose waits have reached 70% of the deadline in the
last minute: it is slow, and not just cold. [The drill passes again](overload-runs.md), and 18 full-size sites on 6
cores gave no 429 to 150 cold questions or to 682 from arriving analysts.

**The cost that remains.** A flood that meets a slow pact out of the blue is seen late, and some of its first 224
questions are refused instead of being turned away.

## Getting out of a flood

Analysts who were once taken for a flood stayed one, because the wait was held near 7 s and those outside asked
again each second. Now the usual crowd may wait half the deadline. In the third row the analysts were all back in
after 25 s. That needs a pact that serves 20 a second. The price is a longer queue in a real flood on a slow pact:
`simulate overload` at 300 sites had a median wait of 11.6 s, and its worst answer covered 81% of the healthy sites.

## The root's rule

The first two rows' 429s in the last column came from roots, which go by the sites' estimates of their backlog. On cold peers
those were over 15 s while new questions took 10 to 13 s. The same gave `wide` five 429s in its warm-up of
40. While no more than the usual crowd is open, a root now believes the estimates only once the sites have really
been behind for that long. A large pact hears of no ends, so it counts all that began within their deadline. In
four runs of a smaller `wide` since, the warm-up missed none.

## Judged twice

When a root was lost, its successor judged the query again, against the time that was *left* and a backlog that
was mostly *behind* it in the queue. We found this by reading, while looking for the 429s in `wide`'s burst. It is
probably their cause, but we did not trace one. `LostRootTest` gets 12 such 429s without the fix. A query that
has once been taken on is no longer judged.
