# A look-up over a week built a hash table for each hour

**Fixed.** Owed answer. It was found while local look-ups were timed.

At a site with 10 GB, the 41,535 records of one IPv6 host could not be listed. Each try ran out of the store's 268 MB, while an IPv4 host's 2.4 million were listed.

**Cause.** IPv6 records lie together, so that host's pages were few enough to be named by `page IN (...)`. DuckDB makes a hash join of a list of six or more, and keeps its table until the statement ends. A week has 336 such scans.
Totals and breakdowns escaped, since they run in slices.

**Wrong guess:** that the rows or their columns took the memory. It failed with two columns too, and with a fiftieth of the rows.

**Fix.** `Pages` names up to 32 pages by `OR`, and more by its bitmap. `PagesTest` reads a week's scans in 64 MB, and failed before for 6, 32 and 33 pages.

| CPU ms for an hour of 8 million rows; the best of seven | `IN` | `OR` | `list_contains` | bitmap |
| --- | --- | --- | --- | --- |
| 6 pages in 2 row groups | 1.0 | 0.8 | 13.6 | 4.4 |
| 32 in 8 | 2.4 | 2.5 | 14.9 | 4.9 |
| 128 in 9 | 2.7 | 4.5 | 14.5 | 5.8 |
