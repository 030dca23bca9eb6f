# A successor vouched for files that had been deleted, and a resignation took the last copies

**Partly fixed.** Lost data. It was found by an independent tester of the core.

**How it showed.** The files of 100 answers were deleted at one of two sites while its peer ran. Ten seconds later the other site resigned, and no ID could be fetched.

**Cause.** The successor [read its copies before it vouched](successor-vouched-for-unread-copies.md), but only those that it still found. Its digests in memory went on counting the others, and matched the offer.

**Fix.** That reading first counts each range's files anew, and tries again if the range is being written to or cannot be listed.

**Test.** `DeparturesTest.norDoesItVouchForFilesThatHaveVanished`, which fails without the fix. `threeSuccessorsDoNotVouchForFilesThatHaveVanished` shows what is open.

**Cost.** Reasoned: none beyond one listing for each range, which it made before too.

**Still open.** In a pact of four or more, if the files of answers are deleted at all the sites that stay while their peers run, and the last site that has them leaves before those peers have noticed, the answers leave with it.

**Attempt to break it**, by an independent tester, on 57565583. It held in a pact of three. In a pact of four, 30 answers were deleted at three sites, the fourth resigned five seconds later, and no ID could be fetched.
`Departures` asks for the reading only where a range has at most two successors.

**Left to try.** Have every successor recount the offered ranges, and keep that limit only for reading the contents. It has not been tried. It delays every departure by a listing of each range, which must be tested against the handover's 15 s.
