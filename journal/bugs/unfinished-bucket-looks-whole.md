# An unfinished bucket looks like a fall

**Fixed.** A misleading chart. A model tester showed it at 4152a8b68.

**How it showed.** After a drag to a chart's right edge, the last minute was solid, and looked like a fall of 75%.

**Cause.** `timeAxis` makes a bucket pale only if the range cuts it short, and that range ends after the answer's instant.

**Fix.** A bucket is pale if either end of the range, or the answer's instant, lies within it.

**Test.** `FollowUpsIT.aBucketThatHasNotEndedIsPaleThoughTheRangeCoversIt`.

**Cost.** None.

**Attempt to break it.** A model tester went through the first report's steps in Chromium, and it was gone.
