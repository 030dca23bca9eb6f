# The limit on size dropped every flow

**Fixed.** Lost data. An independent model tester found it at 4152a8b68.

**How it showed.** A site that was 5% over its limit kept 0 of 2,600,000 flows, where 1,975,000 fit. Its firewall table had three rows at the last checkpoint, and 20,000 more since.

**Cause.** Each table's rows were multiplied by the mean size of its checkpointed ones. Three rows in a block of 64 kB made the burst pass for hundreds of megabytes. The same mean had a second fault: after a flood that compresses well, it made the older rows seem light, so far too many went. And rows that were withdrawn but not yet deleted were weighed like live ones.

**Fix.** `RowWeights` weighs each of DuckDB's row groups by its own blocks, and a row that is in no block weighs nothing. The excess is never taken as more than the file's used blocks show. Nothing is weighed until every hidden row is deleted, and a step is cancelled in its own transaction if anything was withdrawn since. A step takes at most three quarters, and the next follows only a checkpoint.

Smaller steps were tried: halves, repeated down to 85% of the limit. Each deletion adds to DuckDB's own lists, which the next step then tried to pay for with records. At a limit of 1 MB that left 0 rows for 24,000, and under constant questions the logs stayed at 155% of the limit for a check longer.

**Test.** `RetentionTest.aBurstInANearlyEmptyTableCostsNoOtherRecords`, `aFloodThatCompressesWellCostsFewOlderRecords` and `aWithdrawalAfterTheMeasurementCancelsTheStep`.

**Cost.** One more scan of the row IDs at a check that finds the file over its limit. Up to 16 MB of rows that await a checkpoint are not counted.

**Attempt to break it.** A model tester sent 6 million flows of very uneven weight to a site with a limit of 100 MB, amid withdrawals and a kill. Only the oldest went, and 73 MB stayed.
