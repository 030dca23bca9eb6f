# Honest members were proved to be liars

**Fixed.** A false accusation, and needless refusals. A model tester of the engine found it, at 4152a8b68.

**How it showed.** During a flood, a question kept `rank() <= 3`. Peers logged `step_falsified`, and `muster verify --evidence` named honest members as at fault, even among equal peers. Other heavy questions took several rounds, or were refused.

**Cause.** A step's rows depended on how much heap was free: through slices, merges, ties, hot keys and sums of doubles. A list of excuses covered most of that, and missed the leaders that each slice keeps below a window.

**Fix.** [A step's rows depend on its inputs alone](../same-rows-with-any-memory.md). The excuses are deleted, so a checker that gets other rows always says that the step is wrong.

**Test.** `SameRowsWithAnyRoomTest`, all of whose cases failed before, and `TotalFunctionTest`. The tester's script finds no evidence on real peers, of equal memory or not.

**Cost.** Totals and logarithms of doubles take about twice as long over logs that are not in memory, and their last bits may differ from 0.4.0's. A covariance whose products pass 10^308 is an overflow. A reducer without some megabytes of heap gives its step up.
