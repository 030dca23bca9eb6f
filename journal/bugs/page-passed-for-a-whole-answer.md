# The console took one page for a whole local answer

**Fixed.** Wrong answer. An independent model tester of the console found it in Chromium, at 6c7137c4.

**How it showed.** Of 130,062 rows, sorting missed the largest, and the filter did not find it. Exports failed or held one page, and a reached `LIMIT` had no notice.

**Cause.** The views counted the page's rows, and not `total_rows`.

**Fix.** An answer of several pages has no sorting, filter, chart, comparison or export, and says what to use instead.

**Test.** `MishapsIT.onePageIsNotSortedFilteredOrExportedAsIfItWereAll`.

**Cost.** Such an answer is sorted in SQL, and exported by `muster query`.
