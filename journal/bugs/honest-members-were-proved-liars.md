# Honest members were proved to be liars

**Fixed.** A false accusation, and needless refusals. A model tester of the engine found it, at 4152a8b68.

**How it showed.** During a flood, a question kept `rank() <= 3`. Peers logged `step_falsified`, and `muster verify --evidence` named honest members as at fault, even among equal peers. Other heavy questions took several rounds, or were refused.

**Cause.** A step's rows depended on how much heap was free: through slices, merges, ties, hot keys and sums of doubles. A list of excuses covered most of that, and missed the leaders that each slice keeps below a window.

**Fix.** [A step's rows depend on its inputs alone](../same-rows-with-any-memory.md). The excuses are deleted, so a checker that gets other rows always says that the step is wrong.

**Test.** `SameRowsWithAnyRoomTest`, all of whose cases failed before, and `TotalFunctionTest`. The tester's script finds no evidence on real peers, of equal memory or not.

**Cost.** Totals and logarithms of doubles take about twice as long over logs that are not in memory, and their last bits may differ from 0.4.0's. A covariance whose products pass 10^308 is an overflow. A reducer without some megabytes of heap gives its step up.

**Attempt to break it.** A model tester put 760 heavy questions of 30 forms to unchanged peers of 700m, 1g and 2g with 360,000 flows, and none of them led to a dispute. One form was refused at its deadline, as it was by 0.4.0. Three more forms, which cast -0 to text, [did lead to disputes](sign-of-zero-is-not-checked.md). Three peers of 700m answered all 19 forms that were put to both releases. A running `corr` took four times the CPU of 0.4.0, in one run on a busy machine. No crash came of 134 questions with totals of doubles in odd frames, ordered aggregates and edge values, most of them over old logs. They agreed with 0.4.0, but for two overflows and the last bits.
