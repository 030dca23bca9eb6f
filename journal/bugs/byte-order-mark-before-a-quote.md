# A CSV file with a byte order mark and a quoted header was refused

**Fixed.** Owed answer. It was found by an independent tester.

**How it showed.** PowerShell and Excel write such files. The import failed with `the header has '"ts"'`, or found no such field for its
mapping.

**Cause.** The mark was removed only after the line had been split. So the first field did not begin with its quote, and kept the quotes.

**Fix.** `CsvRecords` passes over the mark before it parses. In the header of a further file that was joined to the first, the first name
loses its quotes with the mark.

**Test.** `ColumnMappingTest.aByteOrderMarkMayComeBeforeAHeader`, which fails without the fix.

**Cost.** None.
