# The latest 10,000 rows could not be had once the logs were compacted

**Fixed.** A question failed. A model tester's stress runs found it in 0.3.0, and 0.2.0 has it too.

**How it showed.** With a store of 64 MB and a million flows in segments, `SELECT * FROM flows ORDER BY ts DESC LIMIT 10000` failed for lack of memory. `LIMIT 5000` worked.

**Cause.** Above 5,000 rows DuckDB may sort everything instead of keeping a top-N. Its sort decides to spill only until the first of its inputs has ended (`any_combined`, in `sort.cpp`).
A compacted log is a union of segments, each of which is an input. If the first fitted into memory, the others had to as well.

**A wrong guess.** The question worked once `compressed_materialization` was off, and failed again with it on. That was luck, presumably because the wider rows made the first segment spill.
With four columns in place of all, it failed at each of three sizes.

**Fix.** `Relations` first gathers the input of such a sort into one materialized relation, which can spill. That copies the rows once more.
Six widths of row at three sizes then all worked, where 9 of the 18 had failed. Three kinds of window over the same logs did not fail, and are left as they were.

**Test.** `SmallStoreSortTest`.
