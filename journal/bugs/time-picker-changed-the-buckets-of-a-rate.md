# The time picker changed the buckets of a rate, and kept its divisor

**Fixed.** Wrong answer. It was suspected in a review of the console, and then reproduced by a developer.

**How it showed.** A question had `date_trunc('minute', ts)` and `sum(bytes) / 60` over the last hour. Choosing the last day made its buckets 30 minutes long, and left the `/ 60`.
The rows were right for the new SQL, but the rate was 30 times what the analyst meant. Thresholds, moving averages, the peak of the buckets and a column named `per_minute` changed their meaning too.

**Cause.** `withRange` refitted every bucket whose length suited the old range, whatever the rest of the question did with it.

**Fix.** Only a plain series is refitted: one `SELECT` of the bucket, of columns and of plain totals, with nothing after it but `GROUP BY` and `ORDER BY`. The bucket and the totals must be unnamed, or have a name from a short list, such as `flows` or `total_bytes`.
A first fix listed what may not be refitted instead, and an independent tester found that it missed a count of distinct minutes, a peak found by `LIMIT 1`, and the name `bytesPerMinute`. Any other question keeps its buckets, and only its range changes.

**Test.** The cases "a bucket whose length matters", "the peak of buckets" and "a count of buckets" in `cases.js`, which `ConsoleIT` runs.

**Cost.** Some questions that could be refitted, such as one with `sum(bytes) / 1e6` or with a name that is not on the list, keep short buckets over a long range, and so give more rows. This is reasoned.

**Attempt to break it**, by an independent tester, on 5192752f, before the mends above. Eleven questions were given to the picker's code under Node, without a
browser; a rate kept its buckets, and plain series were refitted. But so were a `count(DISTINCT ...)` of minutes, a peak found by `ORDER BY ... LIMIT 1`, and a
column named `bytesPerMinute`, whose meanings change.
