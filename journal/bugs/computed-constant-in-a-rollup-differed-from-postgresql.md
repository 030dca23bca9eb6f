# A computed constant as a key of `ROLLUP` gave other rows than PostgreSQL 15

**Fixed.** Wrong answer. It was found by an independent tester of the clients.

**How it showed.** `SELECT 8 + 8, count(*) FROM flows GROUP BY ROLLUP (1) EXCEPT SELECT 1, 2` gave a row with 16 and a total with NULL, as the standard says. PostgreSQL 15 has 16 in both, and so gives one row.
The SQL reference promises PostgreSQL's rows, and says that a grouping set cannot leave out a constant.

**Cause.** `Grouping` rejected only a key that was a literal already, and not one such as `8 + 8` or `upper('all')`.

**Fix.** It rejects every key that reads no column, if a grouping set leaves it out. The advice is to select it in a subquery, and then the two agree.

**Test.** Two cases in `regressions.test`, which `SqlFilesTest` runs.

**Cost.** Such a key is also rejected outside `EXCEPT`, where the rows agreed in the cases that were compared.

**Attempt to break it**, by an independent tester of the last mends. On acaf6396, thirteen grouping sets with constants, also from subqueries and unions, were
compared with PostgreSQL and 3c3d73b1. None gave wrong rows or was newly rejected.
