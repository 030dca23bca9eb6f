# The audit's filter searched only the newest 500 entries

**Fixed.** Wrong answer. An independent model tester of the console found it in Chromium, at 6c7137c4.

**How it showed.** It said "0 of 500 rows match" for a site that had 14 entries.

**Cause.** It filtered what had been fetched.

**Fix.** The peer selects by the asking site. A list that is cut short says so, and has no filter.

**Test.** `SiteViewsIT.aPartOfTheAuditIsNotFilteredAsIfItWereAll`.

**Cost.** A search for text among more than 500 entries needs `muster audit`.
