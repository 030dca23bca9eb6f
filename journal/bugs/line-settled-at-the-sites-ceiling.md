# In a slow pact, the line let waits settle at the sites' ceiling

**Fixed.** Needless loss of coverage. `SlowestSiteTest` showed it once every step was checked, and a model developer traced it.

**How it showed.** At three questions a second, one seed of eight covered 99.82% where 99.9% is demanded. Waits settled at 16.2 to 16.8 s, and aggregators stop waiting at 16.85.

**Cause.** The line starts a question if fewer are collecting ahead of it than have ended their collections in an equal time. But n ends have only n - 1 intervals between them, so it let in one too many. That matters only where n is small.

**Fix.** `Line.fits` counts the intervals.

**Test.** `SlowestSiteTest.aSlowPactSoonGivesItsFullRateWithFullCoverage`, unchanged.

**Cost.** At most one question fewer collects at a time. It was not measured on real peers.
