# A pact that had been flooded went on saying 429 for as long as a partition lasted

**Fixed.** Owed answer. It was found by `checks/run --heals`, on [three busy cores](../fault-runs.md#every-drill-and-slow-check-after-the-fixes).

**How it showed.** A question got a 429 ten seconds into a partition, while a third of the cores was idle and other questions were answered in 0.1 s.
In simulation, 19 of 20 such questions got one, up to 30 s after the flood had ended.

**Cause.** Questions that need the sites behind a cut stay open until their deadlines, and look like a long queue. A peer does not begin to limit the
queue unless some peers have work waiting. But once a flood had brought in the limit, the long queue alone kept it in force.

**Fix.** A limit turns a question away only if this peer, or one that it has heard from, has had half a second of work waiting within the last 3 s.
The limit itself stays in force, so it applies at once if the flood returns.

**Test.** `AdmissionTest.questionsThatPileUpBehindACutDoNotProlongAFlood`.

**Cost.** Reasoned: a flood that returns after a lull is let in until some peer is half a second behind.
