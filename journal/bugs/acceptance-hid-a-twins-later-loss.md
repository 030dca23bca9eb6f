# One `accept-loss` hid a later loss of that run

**Fixed.** Lost data. An independent model tester of earlier leads found it, at 6c7137c4.

**How it showed.** A sound site accepted, and was later cut off. A copy confirmed 100 flows and stopped. The site was then counted with 1 of 101.

**Cause.** An acceptance covered every note that its run would ever hear.

**Fix.** It covers only the notes in each member's first reply to that run.

**Test.** `RecoveryTest.anAcceptanceDoesNotCoverABatchThatATwinTakesLater`.

**Cost.** A second loss needs a second acceptance. One that is given before any member is heard still covers all that those first say.
