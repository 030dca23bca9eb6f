# One question took gigabytes of native memory at every site

**Partly fixed.** Crash or hang. It was X4, Q5 and K1 in the review of f9e5d496.

**How it showed.** A constant of 1 MB, a `string_agg` of 5 MB or a chain of `repeat`s was joined to a column of `flows`. Each peer
went from 230 MB to several gigabytes within seconds.

**Cause.** DuckDB builds each operator's results for 2,048 rows at a time, outside its limit on memory. `GrowingText` limited only what
a few operators might add, and took every constant to be short.

**Fix.** A static bound would have to assume the worst of every column and aggregate, and so reject honest edits of a long text. So texts
are counted as they are used. Every function that builds one is now in Java, and is charged to a `TextBudget` of 128 MB for each
statement. Texts that DuckDB hashes, compares, sorts or copies pass a meter first. Three more places kept texts outside the limit: the
gathering of small results in filters and joins, which is turned off; `min` and `max`, which now use DuckDB's counted form; and windows, which
are metered. The service has `MemoryMax=6G`. [docs/limits.md](../../docs/limits.md) goes through every operator.

**Test.** `RuinousQuestionsTest.tooMuchText`, which passed 3 GB without the fix, and was ended there.
`WorkspaceTest.theJobsOfAPeerTogetherStayWithinItsMemory` shows what is open.

**Cost.** Measured once, over a million stored rows, in seconds of CPU before and after: `rule LIKE`, 0.08 and 0.14; `rule ~`, 0.18 and
0.14; `host(src_ip) ~`, 0.48 and 2.09; `upper(rule || dst_port)`, 1.54 and 2.01; `max(rule)` for each source, 0.05 and 0.08. A grouping and a
join were no slower. Reasoned: the `min` or `max` of texts for several million groups now fails at DuckDB's limit, where it could spill, and
a window function cannot give a text of over about 60 kB. The plans were recorded again, because `lpad`, `rpad`, `substring`, `split_part`
and `regexp_replace` give other results for a few arguments. The planner writes none of those, but for one overflow that is now answered.

**Still open.** The bounds on a question's memory are for each job, and do not follow `MUSTER_MEMORY`. A ruinous question can add up to about 0.8 GB, and several
at once can take a peer to twice the memory that was set aside for it.

**Attempt to break it.** About fifty questions that join, group, sort, edit or window long texts were run against a real peer with 1,364 MB set
aside. None killed it or ran on, but single ones reached 1.6 GB, and a series with 12 to 24 at once reached 2.6 GB. No shared bound was built:
DuckDB's limit of 512 MB for one job is already most of what such a peer has beside its heap, so a share of that would fail honest joins.
`LargeQueryTest.aTextCannotBeMultiplied` was only rearranged, and is as strict as before.
