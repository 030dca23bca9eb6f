# `width_bucket` of a double could give the bucket below

**Fixed.** Wrong answer. It was Q23 in the review of f9e5d496.

**How it showed.** `width_bucket(0.3::float8, 0, 0.9, 3)` was 1, and is 2 in PostgreSQL 15.

**Cause.** PostgreSQL adds one before it rounds down, and that addition rounds a double just below 1 up to 2. Muster added it
afterwards.

**Fix.** For doubles the two steps are in PostgreSQL's order. Numerics are computed as before.

**Test.** The last case of `numbers.test`, in `SqlFilesTest`, which fails without the fix.

**Cost.** None.

**Attempt to break it.** Doubles, quotients and integers were run on the boundaries of rising and falling ranges. All agreed with PostgreSQL.
