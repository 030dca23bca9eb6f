# A successor vouched for files that had been deleted, and a resignation took the last copies

**Fixed.** Lost data. It was found by an independent tester of the core.

**How it showed.** The files of 100 answers were deleted at one of two sites while its peer ran. Ten seconds later the other site resigned, and no ID could be fetched.

**Cause.** The successor [read its copies before it vouched](successor-vouched-for-unread-copies.md), but only those that it still found. Its digests in memory went on counting the others, and matched the offer.

**Fix.** Every successor lists the files of each offered range anew before it answers, and tries again if the range is being written to or cannot be listed. Where a range has one or two successors, they then read its files too.

**Test.** `DeparturesTest.norDoesItVouchForFilesThatHaveVanished` and `threeSuccessorsDoNotVouchForFilesThatHaveVanished`, which fail without the fix.

**Cost.** Reasoned: a handover takes one listing of each offered range at each successor, and one more renewal of the offer. A listing serves the same leaving site for ten minutes, so files that vanish after it count as lost after the handover.

**Attempt to break it**, by an independent tester, on 57565583. It held in a pact of three. In a pact of four, 30 answers were deleted at three sites, the fourth resigned five seconds later, and no ID could be fetched.
The listing was then made only where a range had at most two successors. It is now made by all.

**Another attempt**, by an independent tester of the store, on 658110ae. In a pact of five, 30 answers were deleted at the three sites that stayed, and the
other two resigned together at once. Every ID could be fetched, and each of the three had all 30 files again.
