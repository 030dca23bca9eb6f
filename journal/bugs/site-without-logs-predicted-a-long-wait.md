# `EXPLAIN` at a site without logs predicted a wait of minutes

**Fixed.** A misleading figure. An independent model tester found it, at 620402e02.

**How it showed.** In a pact with one row, a ranking was to take 14 minutes. A site with logs predicted 1 s.

**Cause and fix.** Such a site makes up the logs of a busy one, and did not say so. It now gives the wait as unknown, and says what the other figures are for.

**Test.** `SqlFilesTest.aPlannerThatHasSeenNoLogsPredictsNoWait`.
