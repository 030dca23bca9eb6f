# A top ten by `bytes::int` lacked six of the ten largest flows

**Fixed.** Wrong answer. An independent model tester who worked from public bug reports found it, at 6c7137c4. 3acf31bf has it too.

**How it showed.** Over 400,000 older flows, `SELECT src_ip, bytes::int AS size … ORDER BY size DESC LIMIT 10` gave other flows than the largest, under a full manifest. Every value fitted the type.

**Cause.** DuckDB's issue 25158. A top-N pushes its running bound down to the scan, and follows casts between integers on the way. The scan then reads the bound in the column's type, and skips row groups by it.
No comparison with PostgreSQL had more than one row group, so none could see it.

**Fix.** `Relations` sorts by `greatest(key)` where the key is an integer, which DuckDB does not look through.

| option | why not |
| --- | --- |
| Hide each narrowing cast | The engine writes casts in a dozen places, and DuckDB adds its own to a `UNION`. There is one place that writes a sort |
| Turn `top_n` off | Every ranking would sort all its rows, and spill over a week of logs |

**Test.** `OlderLogsAgreeTest` holds rankings and joins over four row groups to PostgreSQL. Five of its questions fail without the fix.

**Cost.** A ranking of older records by an integer no longer skips row groups by its bound. That was not timed. Since [the listed optimizers](../listed-optimizers.md), no key does. Only upgraded sites have the fix, and the plan version is unchanged.
