# An erasure of both forms of an address reported two counts

**Fixed.** Wrong answer. An independent model tester of the operator's tools found it.

**How it showed.** The reply had `rows` 2, and `withdrawn_rows` 1.

**Cause.** The second came from the last of its two batches.

**Fix.** Both come from the two receipts together.

**Test.** `HostErasureTest`.

**Cost.** None.

**Checked.** An independent model tester found that both counts agreed for 30,015 rows.
