# Two sFlow probes on one host kept a gap open

**Fixed.** Needless gap. A model tester found it, at 858fac0c7.

**How it showed.** Two pmacctd with their defaults sent 2,000 samples. All were stored, yet answers had `sequence_gap`.

**Cause.** Both have one agent's ID, and their ports were ignored. So each step back was a restart, and each step forward a loss.

**Fix.** `AgentRuns` keeps the numbers, and so the counts of `drops`, for each port. A new port takes over its agent's latest numbers if it sends the next one, an awaited one, or a later one with the same time of boot.

**Test.** `AgentRunsTest`.

**Cost.** Two probes that were started within two seconds of each other, and before the peer, may have one short gap when they are first heard.
