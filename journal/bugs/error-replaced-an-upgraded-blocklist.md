# An error replaced a blocklist after an upgrade

**Fixed.** False all-clear. A model tester found it, in [the judge of feeds](../judging-a-feed.md).

**How it showed.** A file of 50 entries that 0.4.0 had loaded became `198.51.4.200,rate limit exceeded`, which came into force with no gap. Two cut files did too. Without the upgrade, the error was refused.

**Cause.** 0.4.0 stored no shape, so the first change could not be judged by its size.

**Fix.** `BlocklistLoader` reads the shapes from the files while those are unchanged.

**Test.** `BlocklistsTest.aFileThatTheLastReleaseLoadedIsJudgedByItsSize`.

**Cost.** The files are read once more. At first [the shapes were not stored](restart-forgets-an-upgraded-blocklists-shape.md).
