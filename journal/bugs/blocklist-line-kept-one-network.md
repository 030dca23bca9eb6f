# A blocklist's line with several networks kept only the first

**Fixed.** Wrong answer. It was found by an independent tester of the connectors.

**How it showed.** `11.0.0.0/24 12.0.0.0/24` gave one row, and nothing was reported.

**Cause.** A second address was noticed only directly after the first, and not after a length or a range.

**Fix.** A line is malformed if its entry is directly followed by a network, or by an address outside the entry.

**Test.** Four lines of `LineParsersTest.parses`, which fail without the fix.

**Cost.** Reasoned: a feed that has a foreign address in its second column is reported line by line, and not loaded.

**Attempt to break it.** An independent tester found that the first form of the fix refused feeds with an address in any later column, even in a
URL. Such columns are ignored again (three lines of `LineParsersTest.parses`).

**Another attempt**, by an independent tester, on dbdd33bf. Twelve forms of line and the sample lists were imported. Lines with several networks are reported,
unless the second follows a semicolon or has a port. A line that only repeats its own address in a URL, or has a version such as 120.0.0.0, is now reported and
not loaded.

**Another attempt**, by an independent tester, on 05121071. They imported a dozen lines with further columns, and compared them with 04c164d5. A network that is
followed by its own netmask, by itself or by `::` as a separator is now refused and reported, where it was loaded before. No line blocked a wrong address.
