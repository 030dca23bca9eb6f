# A dead firewall behind a relay left no gap

**Fixed.** Wrong answer. It was written up as a limit, and a model tester showed it at 4152a8b68.

**How it showed.** Two firewalls logged through one address, and one died. After 80 s, a question about it gave 0 rows, with no gap and no problem.

**Cause.** Silence was watched for each address, token and file, and not for the hosts that their lines name.

**Fix.** Each such host has its own entry in [the senders' records](../senders-records.md). One that has never given a row is not watched.

**Test.** `RelayHistoriesTest`.

**Cost.** A renamed host is silent for a week. A host that seldom logs [is not watched](scanned-server-was-silent-for-a-week.md). Programs that post to `/v1/tables` are still not watched.

**Attempt to break it.** A model tester relayed a quiet server through rsyslog, and found [a needless gap](scanned-server-was-silent-for-a-week.md). A renamed host was not run.
