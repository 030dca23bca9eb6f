# A connection that is reported as open is in no answer

**Open.** Wrong answer. It was written up as a limit, and a model tester showed it at 4152a8b68.

**How it showed.** An ASA and a FortiGate each reported an open connection, one of them with 5 GB so far. A question about the last 15 minutes found neither, and had no gap.

**Cause.** Starts and interim reports are skipped, since the last report repeats their bytes.

**Why it is open.** Four designs were worked through on the code, and none was built.

- Running totals. Only collectors and imports can count them, and not followers or shippers. A start has no bytes, so it would still give no row.
- A row of no bytes for each start. That doubles an ASA's rows and every count of its connections, and looks like a scan.
- FortiGate's `sentdelta`. Where interim reports are filtered out or lost, the last report's delta would lose bytes that are counted today.
- A gap for the connections that `AsaConnections` has open. A busy firewall always has some, and each lost teardown stays for good, so every answer would warn.

The likeliest fix is a row for a connection that has lasted a minute, which its end then replaces. The store can replace rows only by withdrawing them, which is too dear for each connection.

**Test.** `LineParsersTest.aConnectionThatIsReportedAsOpenIsARowOrAGap`, which is expected to fail.
