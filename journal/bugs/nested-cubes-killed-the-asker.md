# A question of 566 bytes ended the asked peer

**Fixed.** Crash or hang. It was found by an independent tester of the clients.

**How it showed.** Five nested `GROUP BY CUBE` of five columns, with a deadline of 70 s or more, filled a heap of 1 GB. Other peers' questions lost the site, and then it ended with `OutOfMemoryError`.

**Cause.** Each grouping set copies its input, so five levels make 32^5 copies. [The planner's memory](long-statements-filled-the-heap.md) was charged only for the statement's text.

**Fix.** `TreeMemory` charges the same account for the tree as it grows: for each new column, each term that is bound or copied, and each row of constants. That also covers `WITH` queries that are read many times, and the rewrites that copy.

**Test.** `PlanningLimitsTest.soMustTheTreeThatAShortStatementGrowsInto`.

**Cost.** A statement whose tree passes a quarter of the heap is rejected, although it might have fitted. Parts that have been dropped again still count. This was reasoned, and not measured.
