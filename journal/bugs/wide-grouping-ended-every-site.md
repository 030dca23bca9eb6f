# One grouping with many measures ended every site

**Fixed.** Crash. An independent model tester of the engine found it, at 6c7137c4.

A grouping by `src_port` with 1,500 filtered sums of doubles ended both sites of a pact with `OutOfMemoryError`. Each had 2,000 flows and 3g.

**Cause.** `Aggregation` made its totals before it reserved them. It chose arrays of 32,768 groups however many measures there were, and a sum of doubles takes 44 bytes for each group.

**Fix.** `Totals.bytesWithRoomFor` says what growing will take. `Aggregation`, `MergeAggregate` and `MergedRuns` reserve that first, and split or fall back if it is refused. A grouping whose dense arrays would pass 48 MB is hashed.

**Test.** `GroupedTest.totalsThatFindNoRoomAreNeverMade`.

**Cost.** The totals are measured twice for each page. The question itself [was then refused](large-questions-were-refused-for-coverage.md).
