# A scout used up the time that one pass needs

**Open.** Owed answer. An independent model tester of the core found it, at 6c7137c4.

**How it showed.** The largest of four sites needed 13 s for a ranking. An asker that planned one pass got an answer. One that planned two got a refusal after 18.6 s, from an idle pact.

**Cause.** The scout waited 7 s for that site, though its terms were met. The site's work was then thrown away, and the second pass began it afresh.

**What was tried, in 8b39ab6d8.** Once a scout lacks at most a quarter of the sites, rounded up, its root gives them as long again as the others took, and at least an eighth of its time. It then goes on if its terms are met. In a long queue it waits as before.

**Test.** Two cases of `ScoutTest` are expected to fail.

**What that left.** If the slow site has one core, and is also the scout's aggregator or reducer, that work waits behind its scan. The scout then takes 4 to 8 s in the simulator: `ScoutTest.evenIfThatSiteHasARoleAndOneCore`.

**Its cost.** A site that needs 2 to 7 s no longer shapes the hint, so a proof can fail and take a third pass. A scout still takes about 2 s of the 20 from a slow site, and more if most sites are slow.

**Why it was taken back.** On busy cores, `GiantIT` then failed: the flooded site sent 2.1 MB, and not under 0.2. A giant is just the slow site that such a scout skips, and that needs the hint most.
That cause is inferred, and was not traced.

**A second attempt**, 91e396f65, waited for giants and skipped other slow sites. That answered the first case. But an independent model tester gave the slow site leaders of its own: the proof failed, the wider scout skipped it again, and five passes were refused three times of three, where 0.2.0 answered twice. It was taken back.

**A third attempt** added that the plain plan follows a failed proof, if the scout lacked a late site. The tester's case was then answered three times of three, in 13 to 14 s for a scan of 5 s.
It was not kept. The slowest site is often the largest, and has leaders of its own. So rankings that two passes answer today would take three, and end in the plain plan, which a large pact may not finish. That was reasoned, and not run.

**Still open.** No limit on the wait can tell a scan of 5 s from one of 13 in time. The site could, from its progress, and could then decline the scout. The engine gives no such forecast.
