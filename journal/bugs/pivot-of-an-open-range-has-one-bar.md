# A pivot's chart has one bar

**Fixed.** A misleading chart. A model tester showed it at 4152a8b68.

**How it showed.** A question had `ts >= '…'`, ten minutes ago. "Its traffic over time" drew a single bar.

**Cause.** `rangeToFollow` leaves such a range without an end, and `bucketFor` gives that an hour.

**Fix.** Such a range reaches to the answer's instant. `INTERVAL '10 min'` and `date_trunc('hour', now())` are now read as bounds, where they had given "All time". The picker no longer reads a range within a comment or a text.

**Test.** `FollowUpsIT.tenMinutesSinceAFixedTimeAreChartedInShortBuckets`, and `aRangeIsReadInItsShortFormsAndNeverInAComment`.

**Cost.** None.
