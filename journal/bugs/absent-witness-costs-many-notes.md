# An absent witness costs 27 notes for each site that it witnessed

**Open.** Cost. It came with a fix of unnoticed losses, in 18b41c454. A model reviewer found that its test had been eased to fit. No answer is affected.

**How it shows.** One of 48 sites crashes, and had witnessed five. In 30 s that takes 136 notes, 120 passed notes and 67 writes. It used to take five notes and five writes.

**Cause.** An absent witness is now replaced at once. Each of the five names its substitute to all its witnesses, which raises their editions in turn.

**What was tried.** Nothing yet. The fix stays, since a loss is worse than the frames. The old figure may be out of reach, if every witness must hear of a substitute.

**Test.** `RecoveryTest.aShortAbsenceCostsOneNoteAndOneWriteForEachWitnessedSite` is expected to fail. `aShortAbsenceTakesOneRoundOfNotesAndItsEndNone` allows a fifth more than today's figures.
