# A window that extended an extended window lost its PARTITION BY

**Fixed.** Wrong answer. It was Q15 in the review of f9e5d496.

**How it showed.** With `WINDOW v AS (PARTITION BY k), w AS (v ORDER BY x)`, `sum(x) OVER (w ROWS 1 PRECEDING)` ran over all rows.

**Cause.** DuckDB's parser follows only one step of window names.

**Fix.** `WindowChains` rejects a window that extends one which itself begins with a name, and says to write it out. `OVER w` and
one step of extension are answered as before.

**Test.** The last cases of `windows.test`, in `SqlFilesTest`, which fail without the fix.

**Cost.** This form is rejected, and not answered.

**Attempt to break it.** A dozen chains were run. One with a window named `values` passed the check and lost its partition. It is
now rejected, and is a case of `windows.test`.
