# `generate_series` overflowed over a span of more than 2^63

**Fixed.** Wrong answer. It was Q21 in the review of f9e5d496.

**How it showed.** A series from -9e18 to 9e18 in steps of 6e18 had no rows, where PostgreSQL has four.

**Cause.** `ConstantTables.steps` subtracted the bounds in 64 bits.

**Fix.** It counts the rows with a `BigInteger`. A series with computed bounds subtracts in the engine, which fails the question
on an overflow, so it gave no wrong rows.

**Test.** The last cases of `series.test`, in `SqlFilesTest`, which fail without the fix.

**Cost.** None.

**Attempt to break it.** Nine series were run: descending, empty, at the ends of both integer types, and with computed bounds. None gave wrong rows.
