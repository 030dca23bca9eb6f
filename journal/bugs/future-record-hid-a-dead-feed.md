# After one record from the future, a site was never stale again

**Fixed.** Wrong answer. It was S16 in the review of f9e5d496.

**How it showed.** A site whose feed had stopped a day ago passed `max_lag_ms` after one row of 2099. It lost the problem `no_logs`, and got
a warning that never ended.

**Cause.** The head kept only the greatest time ever seen.

**Fix.** The head also has the newest record that was at most ten minutes ahead when it was stored. The site judges `max_lag_ms` and
`no_logs` by that, and manifests still show the newest of all. `logs_from_the_future` ends a day after the last such record, or at a
restart.

**Test.** `LocalEngineTest.aRecordFromTheFutureDoesNotMakeASiteCurrent` and `SiteStoreTest.aRecordFromTheFutureDoesNotCountAsTimely`.

**Cost.** A new column in the ledger, in format 4. An upgraded store that has such a record is stale until its next timely one. A site whose
records are all dated ahead, or whose own clock is over ten minutes slow, is stale.

**Attempt to break it.** Only the change to `HealthReportTest` was checked. Its record from the future is given in the new form,
and its assertion is the same.
