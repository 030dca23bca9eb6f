# The time picker changed the buckets of a rate, and kept its divisor

**Fixed.** Wrong answer. It was suspected in a review of the console, and then reproduced by a developer.

**How it showed.** A question had `date_trunc('minute', ts)` and `sum(bytes) / 60` over the last hour. Choosing the last day made its buckets 30 minutes long, and left the `/ 60`.
The rows were right for the new SQL, but the rate was 30 times what the analyst meant. Thresholds, moving averages, the peak of the buckets and a column named `per_minute` changed their meaning too.

**Cause.** `withRange` refitted every bucket whose length suited the old range, whatever the rest of the question did with it.

**Fix.** Only a plain series is refitted: one `SELECT` whose results have no arithmetic, comparison, window or `HAVING`, and no unit of time in their names. Any other question keeps its buckets, and only its range changes.

**Test.** The cases "a bucket whose length matters" and "the peak of buckets" in `cases.js`, which `ConsoleIT` runs. All nine fail without the fix.

**Cost.** Some questions that could be refitted, such as one with `sum(bytes) / 1e6`, keep short buckets over a long range, and so give more rows. This is reasoned.
