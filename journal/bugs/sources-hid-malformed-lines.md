# The console's sources hid malformed lines

**Fixed.** Wrong answer. An independent model tester of the console found it in Chromium, at 6c7137c4.

**How it showed.** With 100 good lines and 60 bad, it showed 100 stored and no trouble. A token that may administer was refused.

**Cause.** The table lacked that count, and the view needed the rights `ingest` and `local`.

**Fix.** It has the count and the latest problems. An administrator may read it, and without `local` lacks only the last hour's summary.

**Test.** `SiteViewsIT.anAdministratorWithoutOtherRightsSeesMalformedLines`.

**Cost.** An administrator sees the pieces of log lines that those problems quote.
