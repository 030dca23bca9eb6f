# Two accepted drills hid the later batches of a site that had accepted a loss too

**Fixed.** Lost data. It was found by an independent tester of the anchor, in an attempt to break [an earlier fix](accepted-drill-hid-a-later-loss.md).

**How it showed.** Two drills out of the pact's reach each ended with `muster site accept-loss`. The real site ran that command once, took five more batches, and died.
The machine from the drills took its place, and an answer had 10 of the site's 510 acknowledged rows.

**Cause.** A disk whose rise in incarnation nobody had heard of looked only at later notes of the incarnation that it had left. The real site's notes had a number in between, and were thrown away unread.

**Fix.** Those are compared with the disk too. The exception is the site's own mark from the time when it was `recovering`, which would undo its acceptance.

**Test.** `RecoveryTest.norDoTwoDrillsCoverThemIfTheRealSiteHasAcceptedOnce`, which fails without the fix. `aSitesOwnMarkDoesNotUndoAnAcceptanceThatNobodyHasHeard` holds the exception.

**Cost.** Reasoned: a site needs a second acceptance if a witness has noted that it is `recovering`, but none of their replies reached it before it accepted and restarted.

**Attempt to break it**, by an independent tester, on 29cbc3e3. A standby went through four accepted drills with batches of its own, while the real site
accepted twice out of the pact's reach and was killed each time. The real site was then counted with all its rows, and the standby that replaced it was
`recovering`. One more acceptance, made while it was cut off, held across two restarts.
