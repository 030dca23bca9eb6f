# A scout used up the time that one pass needs

**Partly fixed.** Owed answer. An independent model tester of the core found it, at 6c7137c4.

**How it showed.** The largest of four sites needed 13 s for a ranking. An asker that planned one pass got an answer. One that planned two got a refusal after 18.6 s, from an idle pact.

**Cause.** The scout waited 7 s for that site, though its terms were met. The site's work was then thrown away, and the second pass began it afresh.

**Fix.** Once a scout lacks at most a quarter of the sites, rounded up, its root gives them as long again as the others took, and at least an eighth of its time. It then goes on if its terms are met, and no giant is still at work. In a long queue it waits as before.

**What failed.** 8b39ab6d8 skipped giants too, and was taken back: in `GiantIT` the flooded site then sent 2.1 MB, and not under 0.2.

**Tests.** `ScoutTest`.

**Cost.** A site that needs 2 to 7 s no longer shapes the hint, so a proof can fail and take a third pass. A scout still takes about 2 s of the 20 from a slow site, and up to 7 from a slow giant.

**Still open.** If the slow site is also the scout's aggregator or reducer, and that work waits behind its scan, the scout takes up to 8 s: `ScoutTest.evenIfThatSiteHasARoleAndOneCore`.
That is seen only in the simulator, whose engine runs one job at a time. A real peer moves a long scan to a later lane.
