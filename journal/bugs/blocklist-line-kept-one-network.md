# A blocklist's line with several networks kept only the first

**Fixed.** Wrong answer. It was found by an independent tester of the connectors.

**How it showed.** `11.0.0.0/24 12.0.0.0/24` gave one row, and nothing was reported.

**Cause.** A second address was noticed only directly after the first, and not after a length or a range.

**Fix.** A line is malformed if any word between its entry and its comment is an address.

**Test.** Four lines of `LineParsersTest.parses`, which fail without the fix.

**Cost.** A feed that has another address in a later column, such as a name server's, is now reported line by line, and not loaded.
