# Sites that are moved one right after another report a loss that they have not had

**Open.** Owed answer. It came with [the anchor](older-disk-counted-without-its-batches.md), and was found by an independent tester of it.

**How it showed.** In a pact of three, each site in turn was stopped, copied with `cp -a` and started, as soon as the one before was ready. Within a few moves a site was `recovering`. With five seconds between the moves, nine in a row passed.

**Cause.** A site that was copied vouches for no other until that one repeats its note, which takes up to two seconds. The next site is stopped before that. It then finds its own anchor changed and a witness that has forgotten it, which is also how a real loss looks.

**Left to try.** Have a site repeat its note as soon as it hears that a witness has started, and before it stops. This has not been tried, and changes the timing of notes at every restart.

**Test.** `RecoveryTest.sitesThatAreMovedOneRightAfterAnotherReportNoLoss` shows it.

**Still open.** If a site is moved to a new machine within seconds of the start of another that was moved, it can be `recovering` though it has lost nothing, until its operator runs `muster site accept-loss`. Leave a minute between moves.
