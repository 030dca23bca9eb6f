# After heavy questions, an idle site went on failing light ones

**Fixed.** Crash or hang. It was S6 in the review of f9e5d496.

**How it showed.** A minute after the last heavy question, nearly half of all `count(*)` questions failed at the site.

**Cause.** A `ROLLBACK` can lack memory. Its connection went back to the pool in an aborted transaction, and every later `BEGIN` on it
failed.

**Fix.** A connection whose `BEGIN` or `ROLLBACK` fails is closed, and the failure is still thrown. Compaction's connection is closed on
every path. A reading that finds the database invalidated has it opened anew. The driver wraps some errors as `Invalid Input Error`, which
looked like the question's fault; `DuckDbErrors.reason` now gives the real one. A connection counts as having Muster's functions only once
they are registered.

**Test.** `LackOfMemoryTest.aConnectionThatIsStuckInATransactionIsNotLentAgain` and `theDriversWrapperIsNotTakenForTheError`.

**Cost.** None.

**Attempt to break it.** A harness ran light questions beside two that always ran out of memory, for 200 seconds. Light ones went
on succeeding, with right counts. It did not look at a site that had become idle.
