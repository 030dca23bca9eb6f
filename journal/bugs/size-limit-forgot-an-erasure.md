# The limit on size forgot an erasure

**Fixed.** Wrong answer. An independent model tester of the operator's tools found it, at 6c7137c4.

**How it showed.** The limit dropped the oldest logs, and was raised. Importing the file again brought 30 erased rows back.

**Cause.** Only the lines' hashes kept them out, and those went with the logs.

**Fix.** An erasure has hashes of its own, which stay until retention by age has passed them.

**Test.** `RemovalHistoriesTest.anErasureOutlastsTheLimitOnSize`.

**Cost.** See [standing removals](../standing-removals.md).
