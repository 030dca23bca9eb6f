# A pivot's chart has one bar

**Open.** A misleading chart. A model tester showed it at 4152a8b68.

**How it showed.** A question had `ts >= '…'`, ten minutes ago. "Its traffic over time" drew a single bar.

**Cause.** `rangeToFollow` leaves such a range without an end, and `bucketFor` gives that an hour.

**Likeliest fix.** Fit the bucket to the time up to the answer's instant.

**Test.** `FollowUpsIT.tenMinutesSinceAFixedTimeAreChartedInShortBuckets`, which is expected to fail.
