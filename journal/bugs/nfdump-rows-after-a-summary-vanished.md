# nfdump's records after a summary vanished without being counted

**Fixed.** Lost data. It was found by an independent tester of the connectors.

**How it showed.** The output of `nfdump -q`, which has no header, was appended to a file. Of 1,000 records, 100 were stored and none was
reported.

**Cause.** After `Summary` or `No matching flows`, the parser ignored every line until the next header.

**Fix.** It ignores only the summary's own lines. Any other is a record, or is reported.

**Test.** `LineParsersTest.nfdumpsRecordsGoOnAfterItsClosingLines`, which fails without the fix.

**Cost.** None is known.

**Attempt to break it**, by an independent tester, on eaffaa10. Outputs were joined with summaries, empty results and missing headers in several orders. All
records were stored, and none was reported.
