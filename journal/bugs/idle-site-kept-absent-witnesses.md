# An idle site went on naming witnesses that were away

**Fixed.** Owed answer. It came with [notes at a fixed cost](../notes-at-a-fixed-cost.md), whose author listed it as a price. It was in no release: 0.3.0 passes the test.

**How it showed.** Three witnesses of an idle site crashed. Ten seconds later a fourth did, and the site restarted. It stayed `recovering`, though four witnesses and three substitutes had its note.

**Cause.** Up to three absent witnesses were replaced only by a note that went anyway, which for an idle site took a minute. A substitute that no note names is part of no quorum.

**Fix.** A witness that is suspected is replaced at the next review, within two seconds. One that returns still waits for a note that goes anyway, so an absence takes one round where it took two in 0.3.0.

**Tests.** `RecoveryTest.anIdleSiteThatHasLostThreeWitnessesDoesNotWaitForAFourth`. `aShortAbsenceTakesOneRoundOfNotesAndItsEndNone` had demanded one call and one write for each site that the absent one witnessed, which only the fault allows.

**Cost.** Among 48 idle sites, one that witnessed five is lost: 136 calls and 65 writes, for 5 and 5. Most of those calls carry the witnesses' new editions. A site that takes batches pays one round at most.
