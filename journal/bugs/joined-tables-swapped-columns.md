# Joined CSV files with different headers had their columns swapped

**Fixed.** Wrong answer. It was suspected by an independent tester of the connectors, and shown by the author of the fix.

**How it showed.** Two exports were joined with `cat`. The second had `dst_ip` before `src_ip`. Its header was counted as one malformed
line, and its rows were stored with their addresses swapped.

**Cause.** Only the first line was a header.

**Fix.** In an import, a line that shares a name with the header, and has no time, address or number, is the header for the lines after it.
If it lacks a column that is needed, the import stops.

**Test.** `ColumnMappingTest.eachOfSeveralJoinedFilesIsReadByItsOwnHeader`, which fails without the fix.

**Cost.** None is known.
