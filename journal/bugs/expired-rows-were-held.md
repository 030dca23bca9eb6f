# Expired rows of an erased address were held

**Fixed.** A needless doubt. A model tester found it, with seed 7193 of [the check of promises](../restored-tests.md#the-first-full-run-of-that-judge).

**How it showed.** A site held 55 posted rows as `possibly_erased`, though they were older than its retention mark. Releasing them could not have put them into any answer, and holding them kept an erased address on the disk.

**Cause.** An erasure has no hashes of the rows that retention has dropped, so it doubts all of the address's rows from before the mark. Nothing asked whether a doubted row had expired itself.

**Fix.** `ErasedRows.mayInclude` is false for such a row, on every path. It is counted among the `expired_rows`, as it was anyway once the mark had moved on.

**Test.** `PostedRowsTest.aRowOfTheAddressThatIsOlderThanRetentionExpiresAndIsNotHeld`.

**Cost.** None.

**Attempt to break it.** A model tester saw such rows expire and none held. They stayed out when retention was lengthened.
