# A quote at the start of a tab-separated value swallowed the lines up to the next

**Fixed.** Lost data. It was found by an independent tester of the connectors.

**How it showed.** In an export like ClickHouse's `TSVWithNames`, one user agent began with a quote and a later one ended with one. Of 1,000
rows, 110 were stored, one of them with another line's bytes, and nothing was reported.

**Cause.** CSV's quoting was applied to every separator, but most writers of tabs or spaces have none.

**Fix.** Unless the header is quoted, `TabbedRecords` takes each line that has the header's number of fields for a record. Lines are
joined as in CSV only if they make one whole record, and at most one of them is a record by itself.

**Test.** `ColumnMappingTest.aQuoteInATabSeparatedValueSwallowsNoLine`, which fails without the fix.

**Cost.** Reasoned: under an unquoted header, a quoted value is cut if two of its lines happen to have the header's number of fields.

**Attempt to break it.** An independent tester found that a quoted value of several lines in the first or last column was cut. That is mended
(`ColumnMappingTest.aQuotedTabSeparatedValueMayHaveSeveralLinesInAnyColumn`).

**Another attempt**, by an independent tester, on dbdd33bf. Files from a quoting writer were imported with tabs or spaces, three kinds of line end, a byte order
mark and awkward values in the first, a middle and the last column. No further row was lost. A value of several lines is stored cut, and the rest reported, in
the first and last columns as the cost says, and also in the last but one if it has a tab before its line break.

**Another attempt**, by an independent tester, on 05121071. They imported values with tabs, line breaks and lone quotes. Lone quotes swallowed no line. A quoted
value whose second line has exactly as many fields as the header is split into two records, the second of which was reported.
