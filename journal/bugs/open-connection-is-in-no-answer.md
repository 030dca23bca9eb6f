# A connection that is reported as open is in no answer

**Open.** Wrong answer. It was written up as a limit, and a model tester showed it at 4152a8b68.

**How it showed.** An ASA and a FortiGate each reported an open connection, one of them with 5 GB so far. A question about the last 15 minutes found neither, and had no gap.

**Cause.** Starts and interim reports are skipped, since the last report repeats their bytes.

**Why it is open.** They would have to become running totals, which only NetFlow's paths can count. That has not been tried.

**Test.** `LineParsersTest.aConnectionThatIsReportedAsOpenIsARowOrAGap`, which is expected to fail.
