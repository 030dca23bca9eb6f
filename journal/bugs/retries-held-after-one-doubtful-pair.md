# One doubtful pair of reports got an exporter's true retries held

**Fixed.** Missing rows, which were held. An independent model tester of the fixes found it. It came with [the fix for short flows](flow-of-no-duration-counted-again.md), and was never released.

**How it showed.** Records named no interface, and one connection was metered at two places, with starts 1 ms apart. Later, 20 of 40 unrelated SYNs gave no row.

**Cause.** Any pair that might be one flow marked its exporter as vague, even a pair that was in doubt only because of that mark.

**Fix.** `Relation.areVague` judges a pair as if there were no mark. It must be surely one flow, or have gone on in a later round. Reports that end together, or that are in doubt and come
in one round, show nothing. Nor do equal records without a start that come in one round.

Marking only for sure pairs was rejected: an exporter that names no place has none, so its short flows would count twice again, unseen.

**Test.** In `RunningTotalsTest`, `aConnectionThatIsMeteredTwiceShowsNoMovedStart` and `aConnectionThatIsMeteredTwiceShowsNoRepeatedIdleFlow`. `aFlowThatGoesOnShowsAMovedStartWithoutAPlace` guards the other side.

**Cost.** Two unnamed places that report an open connection over two seconds apart look like a start that has moved, so that exporter's retries are still held.
