# A roll call that was not held looked like a majority, and links took every file descriptor

**Fixed.** Outage. The developers found it in the logs of a run of an independent referee.

**How it showed.** 3,000 sites on one machine were not ready after 510 s. Six of the 60 processes had used all their 20,000 descriptors, and could neither accept nor write. 1,367 sites had logged tallies such as "Only 47 of 48".

**Cause.** A coordinator among busy neighbours holds no round, and replied with a count of its own cell. That was a majority without signatures, so each site that waited dialled at least 42 random members to confirm it.
That these dials took the descriptors is inferred: those of that run were not counted. Nothing limited the links, and an unused one stayed for ten minutes.

**Fix.** The reply counts the rest of the pact as silent. Links have three quarters of a process's descriptors. Beyond that, each new one closes two idle ones, but never a neighbour's, nor one that could not be dialled again.

**Test.** `SpotCheckTest.aCoordinatorThatHoldsNoRoundReportsNoMajorityToCheck`, and `NettyTransportTest.whenDescriptorsRunShortIdleLinksCloseButNotANeighbours`.

**Cost.** A process that is short of descriptors dials more often. A peer of 0.2.0 keeps its end of such a link for ten minutes.
