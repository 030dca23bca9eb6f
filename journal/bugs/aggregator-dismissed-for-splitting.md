# An aggregator that asked for a split after its first seal was dismissed as a liar

**Fixed.** Owed answer. It was V4 in the review of f9e5d496.

**How it showed.** In a cell of 41 with no fault, where one site sent 50 MB and the others under 1 MB, aggregator after aggregator was replaced, and the cell was
never split. Under load, some answers lacked the large site as `late`. Nothing was logged but failovers.

**Cause.** The aggregator asked for the split in a fresh report, which had no seals. The root took that for seals that had been withdrawn.

**Fix.** The request is added to the aggregator's last report. Every dismissal for a false report is now logged with its reason, and counted in `liars_dismissed`.
At the end of each simulated run without a hostile member, that count must be zero at every site. That check found at once that the reports
of a site which has just been expelled fail too. It loses its role, and is not counted as a liar.

**Test.** The script `split-after-a-seal.txt` of `RoleScriptsTest`, which fails without the fix.

**Cost.** None.

**Attempt to break it.** In the simulator, two large sites made their offers at 260 moments from 7 s to 19 s into a question of 20 s, so that the split met the closing of the cell and the last round.
Every question was answered, with each site counted once, and only those two sites were ever missing.
