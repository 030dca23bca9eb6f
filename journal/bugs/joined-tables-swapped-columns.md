# Joined CSV files with different headers had their columns swapped

**Fixed.** Wrong answer. It was suspected by an independent tester of the connectors, and shown by the author of the fix.

**How it showed.** Two exports were joined with `cat`. The second had `dst_ip` before `src_ip`. Its header was counted as one malformed
line, and its rows were stored with their addresses swapped.

**Cause.** Only the first line was a header.

**Fix.** In an import, a line that shares half its names with the header, and has no time, address or number, is the header for the lines after it.
If it lacks a column that is needed, the import stops.

**Test.** `ColumnMappingTest.eachOfSeveralJoinedFilesIsReadByItsOwnHeader`, which fails without the fix.

**Cost.** Reasoned: a header that shares fewer names is still reported as one malformed line, and changes nothing.

**Attempt to break it.** An independent tester found that one shared name, which was enough at first, made a header of ClickHouse's line of
types. That is mended (`ColumnMappingTest.aLineOfTypesIsNoHeaderThoughAColumnIsNamedLikeOne`).
