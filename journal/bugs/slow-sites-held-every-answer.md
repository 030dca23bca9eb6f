# A few slow sites held every answer until its ceiling

**Fixed.** Owed answer. A run at 1,410 sites showed it, and a model tester repeated it on 40 processes.

**How it showed.** Two sites of 40 got under half of the processor time that the load needed. The median question then took 11 s, not 1.3, and those sites were in 4% of the answers.

**Cause.** An aggregator waited for a share of the deadline for any site that had replied to any query.

**Fix.** [The last call](../the-last-call.md).

**Test.** `LastCallTest`. Of four runs on 40 processes and twelve cores, three had a median of 2.7 s. One had 7.8 s, which is not explained and is among the known issues.

**Cost.** A busy pact leaves such sites out, and names them `late`, unless the question's terms need them.
