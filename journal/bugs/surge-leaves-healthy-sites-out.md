# A surge leaves healthy sites out of answers

**Open.** Broken promise. An independent model reviewer listed it in an audit of 6c7137c4, from the project's own runs. The sites are named, so no row is wrong.

**How it shows.** An answer should cover 99.9% of the healthy sites. The surge at 3,000 sites covered 99.69%, and [a flooded site on a thin link](../giants.md) missed a tenth of the answers.

**Cause.** Admission does not slow a pact down for its slowest few sites. A root may also go on without three in a thousand that have just fallen silent, though some of those are sound.

**Test.** `SlowestSiteTest.aSurgeThatOneSiteCannotCarryStillCoversIt`.

**Still open.** Skipping only one in a thousand has not been tried. Under churn it would lengthen the waits, so it needs a run at full size.
