# Pivots fell back to the last hour

**Fixed.** Wrong answer. An independent model tester of the console found it in Chromium, at 6c7137c4.

**How it showed.** A pivot on an upload that began three hours ago came back empty.

**Cause.** The console knew two spellings of a range, and took any other for the last hour.

**Fix.** `reach.js` takes only bounds that hold for all of a scan's rows. What it cannot read sets no bound, so a pivot's range errs on the wide side. The search for a list uses those bounds too, or else the last hour, and states which.

**Test.** `WholeQuestionsIT.aPivotReachesAsFarBackAsItsAnswer` and `aSearchReachesAsFarBackAsTheQuestionBeforeIt`.

**Cost.** A pivot may read all of the logs, and can then be too expensive.
