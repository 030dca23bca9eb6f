# A new line with its file's date was held as erased

**Fixed.** Good records held, in no release. An independent model tester of the fixes to removals found it.

**How it showed.** After the erasure of an address with 25,000 rows, an import held the last two lines of a later log as `possibly_erased`.

**Cause.** A record with exactly its file's date was taken to state no time, and for those the address alone was enough.

**Fix.** The address is enough only in raw sFlow, or if a map chooses the time's field.

**Test.** `RemovalHistoriesTest.butNotALaterLineThatHasItsFilesDate`.

**Cost.** Under such a map, a line with its file's date is still held.
