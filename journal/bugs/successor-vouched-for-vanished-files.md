# A successor vouched for files that had been deleted, and a resignation took the last copies

**Fixed.** Lost data. It was found by an independent tester of the core.

**How it showed.** The files of 100 answers were deleted at one of two sites while its peer ran. Ten seconds later the other site resigned, and no ID could be fetched.

**Cause.** The successor [read its copies before it vouched](successor-vouched-for-unread-copies.md), but only those that it still found. Its digests in memory went on counting the others, and matched the offer.

**Fix.** That reading first counts each range's files anew, and tries again if the range is being written to or cannot be listed.

**Test.** `DeparturesTest.norDoesItVouchForFilesThatHaveVanished`, which fails without the fix.

**Cost.** Reasoned: none beyond one listing for each range, which it made before too.
