# An erased address stays in free text

**Partly fixed.** A leak. A model found it by reading the code and the manual.

**How it showed.** After an erasure, another record's `rule` still names the address. So do the history and standing questions' events, which have no test.

**Cause.** `HostErasure` looks only at the two ends of stored records, and at held lines.

**Fix.** Before it replies, an erasure writes `erased` for the address in every standing question's events and problem, and in the history's SQL. The rest of each row stays, so no other host's alarm is lost.

**What is left.** Another record's `rule`. To withdraw those records lost on paper: a rule named `allow only 203.0.113.177` is in every record that it denied, and an erasure cannot be undone.
To rewrite them needs a batch that changes rows, which snapshots and the journal of withdrawals do not have. Also, a restored backup has its events as they were, and a tick that is running keeps its snapshot.

**Test.** `OwnWatchIT.anErasureReachesItsEventsAndTheHistoryAndLastsThroughARestart`. `HostErasureTest.soDoesAnAddressInARulesName` is expected to fail.

**Cost.** One write for each standing question. An event that had not been posted yet goes without the address. If a write fails, the call fails after the logs are erased, and must be repeated.
