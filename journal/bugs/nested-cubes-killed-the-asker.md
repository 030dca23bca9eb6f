# A question of 566 bytes ended the asked peer

**Fixed.** Crash or hang. It was found by an independent tester of the clients.

**How it showed.** Five nested `GROUP BY CUBE` of five columns, with a deadline of 70 s or more, filled a heap of 1 GB. Other peers' questions lost the site, and then it ended with `OutOfMemoryError`.

**Cause.** Each grouping set copies its input, so five levels make 32^5 copies. [The planner's memory](long-statements-filled-the-heap.md) was charged only for the statement's text.

**Fix.** `TreeMemory` charges the same account for the tree as it grows: for each new column, each term that is bound or copied, and each row of constants. That also covers `WITH` queries that are read many times, and the rewrites that copy.

**Test.** `PlanningLimitsTest.soMustTheTreeThatAShortStatementGrowsInto`.

**Cost.** A statement whose tree passes a quarter of the heap is rejected, although it might have fitted. Parts that have been dropped again still count. This was reasoned, and not measured.

**Attempt to break it**, by an independent tester, on eaffaa10. Lists of up to 60,000 indicators were asked as `IN`, arrays and `VALUES`, under cubes and in
repeated `WITH` queries, with a heap of 341 MB. The peer stayed up, and plain lists of 60,000 were answered. The previous release answered 40,000 addresses
under 16 grouping sets, and 60,000 under four sets or in a `WITH` query that is read three times; these are now rejected, which is the recorded cost.
