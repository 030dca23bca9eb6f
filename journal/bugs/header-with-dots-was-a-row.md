# A header with dots was taken for a row

**Fixed.** Wrong answer. A model tester found it, at 4152a8b68.

**How it showed.** `source.ip,time.source` gave the columns `ip` and `column2`.

**Cause.** Any dot in the first line made it a row, since a host's name has one.

**Fix.** The field above the addresses decides. If that has no dot, or ends as `source.ip` does, the line is a header. A named list that 0.4.0 read without its header keeps its columns' names until it is added again.

**Test.** `IndicatorFileTest.findsTheLayout`.

**Cost.** An attached file with such a header has other names than before.
