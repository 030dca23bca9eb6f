# An `OR` with `IS NOT TRUE` lost rows, and a null-safe equality gave false for NULL

**Fixed.** Wrong answers under a full manifest. An independent model tester found both in 0.3.0, by reading DuckDB's source.

**How it showed.** Where `reply` was NULL throughout, `(reply IS NOT TRUE AND dst_port = 22) OR (reply IS TRUE AND src_port = 22)` counted 0 rows of 60.
Grouped by `a = b OR (a IS NULL AND b IS NULL)`, rows with one NULL fell under false. Both needed DuckDB to read the store, as it does for older rows.

**Cause.** DuckDB's `expression_rewriter` derived `reply IS DISTINCT FROM true OR …` from the first, and `filter_pushdown` made that a test of the scan's statistics, which leave NULLs out.
The rewriter turned the second into `IS NOT DISTINCT FROM`, which is the same only where NULL and false are.

**Fix.** [Only listed optimizers run](../listed-optimizers.md), and the rewriter is not among them. A scan is given one checked form of condition, and the others stay behind a fence.

**Test.** `LongRunsAgreeTest`, which has both shapes and generates others.
