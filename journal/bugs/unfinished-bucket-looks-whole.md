# An unfinished bucket looks like a fall

**Open.** A misleading chart. A model tester showed it at 4152a8b68.

**How it showed.** After a drag to a chart's right edge, the last minute was solid, and looked like a fall of 75%.

**Cause.** `timeAxis` makes a bucket pale only if the range cuts it short, and that range ends after the answer's instant.

**Likeliest fix.** Compare a bucket's end with the answer's instant too.

**Test.** `FollowUpsIT.aBucketThatHasNotEndedIsPaleThoughTheRangeCoversIt`, which is expected to fail.
