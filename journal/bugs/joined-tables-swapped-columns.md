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

**Another attempt**, by an independent tester, on eaffaa10. Joined files with byte order marks, footers and mixed line ends were read rightly. ClickHouse's line
of types passed for a header if a column had a type's name, such as Date, so a file that 04c164d5 read is refused.

**Another attempt**, by an independent tester, on 05121071. They put a line of labels that shares half of its names with the header below that header. It is
taken for a new header, and the import stops with an error, where 04c164d5 reported the line and went on. No wrong row was stored.
