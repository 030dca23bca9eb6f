# A quote at the start of a tab-separated value swallowed the lines up to the next

**Fixed.** Lost data. It was found by an independent tester of the connectors.

**How it showed.** In an export like ClickHouse's `TSVWithNames`, one user agent began with a quote and a later one ended with one. Of 1,000
rows, 110 were stored, one of them with another line's bytes, and nothing was reported.

**Cause.** CSV's quoting was applied to every separator, but most writers of tabs or spaces have none.

**Fix.** Unless the header is quoted, `TabbedRecords` takes each line that has the header's number of fields for a record. Only other lines
are read as CSV, and they never run on into such a line.

**Test.** `ColumnMappingTest.aQuoteInATabSeparatedValueSwallowsNoLine`, which fails without the fix.

**Cost.** Reasoned: under an unquoted header, a quoted value of several lines in the first or last column is cut at the line's end, and the
rest is reported as malformed.
