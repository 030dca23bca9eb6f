# A NAT session counted as two flows

**Fixed.** Wrong answer. An independent model tester, who worked from public reports and specifications, found it at 6c7137c4.

**How it showed.** A session's creation and deletion each gave a flow of no bytes, so `count(*)` doubled.

**Cause.** Element 230, `natEvent`, was not read.

**Fix.** As with a firewall's events, only a session's deletion counts, unless the records have ordinary delta counters.

**Test.** `ElementsTest.aNatSessionCountsOnce`.

**Cost.** A session shows only once it has ended. A NAT that logs only creations or bindings gives no rows, and its records count as skipped.

**After the upgrade**, a model developer imported a grown file of which 0.2.0 had stored 10 sessions. Their deletions were held as `repeated_records`, since the skipped creations had moved their numbers.
A skipped event of a NAT now keeps its number: `OverlappingImportsTest.aNatsCreationsKeepTheNumbersThatTheLastReleaseGaveThem`. The creations that 0.2.0 stored stay until their import is undone.
