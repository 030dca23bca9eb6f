# A pact that had been flooded went on saying 429 for as long as a partition lasted

**Fixed.** Owed answer. It was found by `checks/run --heals`, on [three busy cores](../fault-runs.md#every-drill-and-slow-check-after-the-fixes).

**How it showed.** A question got a 429 ten seconds into a partition, while a third of the cores was idle and other questions were answered in 0.1 s.
In simulation, 19 of 20 such questions got one, up to 30 s after the flood had ended.

**Cause.** Questions that need the sites behind a cut stay open until their deadlines, and look like a long queue. A peer does not begin to limit the
queue unless some peers have work waiting. But once a flood had brought in the limit, the long queue alone kept it in force.

**Fix.** A root that waits only for sites that are away tells its aggregators, which then no longer count the query as part of [the queue](../admission-window.md).

An earlier fix was tried in 8a2478ae, and undone. A limit turned a question away only if some peer had had half a second of work waiting within the last 3 s.
The test then passed, and so did the simulator's other tests, apart from `ScenariosTest` and `DeliberateBugsTest`, whose results were not seen. But `chaos overload` failed with it: eight questions from about one second early in its flood
were let in, and refused at their deadlines. A flood that returns after a lull is just what the change lets in. That drill has also failed so without the change, and no comparable run told the two causes apart.

**Test.** `AdmissionTest.questionsThatPileUpBehindACutDoNotProlongAFlood` fails without the fix.

**Cost.** One more frame to each aggregator of such a query.
