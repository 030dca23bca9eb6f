# A standing question missed a late record at a site of 0.2.0

**Fixed.** Wrong answer. A model developer noted it as a limit of [the fix for late records](standing-question-missed-late-records.md).

**How it showed.** During a rolling upgrade, a site of 0.2.0 stored a record after its ticks. An upgraded site's question reported neither the row nor a skipped span.

**Cause.** Such a site does not tell what it has stored. The root wrote an empty `late_records` for it, as for a site that had looked and found nothing.

**Fix.** A site says that it has looked, in an unsigned field that 0.2.0 ignores, and the root writes `late_records` only for those that do. For any other, the asker compares the manifest's `sequence` with the last tick's.
If it differs, every remembered tick joins a queue to be asked again. One that is forgotten while it waits is reported as `skipped`.
The queue yields to ticks that are known to lack records. Setting the one mark back to the oldest tick would be simpler, but a live feed would then keep it there, and hold up all other late news for an hour.

**Test.** The queue and its tests went in 0.4.0, which does not talk to 0.2.0. `StandingQuestionTest.ticksThatTheLastReleaseWasUnsureOfAreAskedAgain` opens a saved queue.
On real processes, two upgraded sites and one of 0.2.0 reported each of four records once: late at the old site, late at a new one, timely, and late just before the old site's upgrade.

**Cost.** While a site of 0.2.0 has a live feed, a question always has past ticks to ask: a cheap one is asked three times as often, and one that its budgets had slowed gets half as fast.
A late record there can wait for half an hour. `skipped` and `recovered` are posted once an hour, whether or not any record was late, since the asker cannot know.
