# A window that was computed twice gave other values the second time

**Fixed.** Wrong answer. It was W4 in the review of f9e5d496.

**How it showed.** With `last_value(bytes) OVER (PARTITION BY src_ip ORDER BY ts)` in a `WITH` query, 4,340 of 10,000 rows did not find their own value in a second
reading. The same held for `nth_value`, for `first_value` with a `RANGE` offset, and for an average of doubles over a window.

**Cause.** `Ties.breakAll` settles a window by adding sort keys. That would change the meaning of a `RANGE` frame, so it left those calls as they were, and said nothing.
Rows reach a window in the order in which they were packed, which depends on the columns that each copy keeps.

**Fix.** `Ties.unsettled` names the calls that more keys cannot settle, and `ComputeOnce` has their window computed once, as for
[correlated subqueries](correlated-subquery-lost-its-outer-row.md). `string_agg` over a `RANGE` frame is a relative, and is among them. So is the subquery of an `IN`, which is copied
to look for NULLs, and whose windows now break their ties.

**Test.** `SharedSubtreesTest.aWindowAgreesWithItself`, which fails without the fix.

**Cost.** The window's rows pass through one more exchange. If it is partitioned by site, they now leave the site, which a site's policy may refuse. This is reasoned, not measured.

**Attempt to break it.** About a quarter of the questions of [the `WITH` queries](with-query-differed-from-itself.md) have a window, with ties, `ROWS` and `RANGE` frames, `ntile`, `lag` and `string_agg`. All agreed.
