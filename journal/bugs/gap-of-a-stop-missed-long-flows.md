# A stop's gap missed long flows

**Fixed.** Lost data. It was written up as a limit, and a model tester showed it at 4152a8b68.

**How it showed.** A router had sent only short flows. During a stop it exported ten that had begun 20 minutes before, and their time had no gap.

**Cause.** The gap reached back only as far as flows had been late so far, and ended by the peer's clock.

**Fix.** Once a flow with a duration has come, the gap reaches back an hour at least. If a known sender's first record after the stop is dated over a minute ahead, the gap reaches that far too. Held records no longer teach how far ahead records are, which had left gaps in the future after a zone was corrected.

**Test.** `UnstoredRecordsTest.aStopMayLoseFlowsThatAreLongerThanAnySoFar`.

**Cost.** Each restart of a collector of flows warns questions about the hour before it.
