# A member that knew an answer's ID could stop its repair

**Partly fixed.** Lost data. It was X7 in the review of f9e5d496.

**How it showed.** A member sent junk under an answer's locator to each site that had no copy. The 16 replicas then failed one at a time, and no true copy was left.

**Cause.** Whoever has the ID can sign any bytes for its locator. Repair compares only names, so a site that held junk never fetched the true copy.

**Fix.** A replica cannot tell which copy is true: the ID is inside the ciphertext, so it cannot also carry the ciphertext's hash. Both are kept instead. A peer
announces each copy that it takes, from an asker or by repair, to two replicas. One that holds other bytes stores them again under a name that includes
their hash (`Rivals`). Junk cannot take that name, and repair spreads it. A fetch that finds only junk asks the replicas for rivals.
A replica still signs a receipt for junk under a name that it holds. That harms nobody: only the sender sees it, and deletions rest on `confirm`, which reads the disk.

**Test.** `RivalsTest.junkAtEverySuccessorDoesNotDisplaceTheAnswer` and `junkThatIsOfferedToEachEmptiedDiskDoesNotDisplaceTheAnswer`, which fail without the fix.
`theAnswerIsFoundAmongThousandsOfRivals` shows what is open.

**Cost.** Reasoned: each stored or repaired copy causes two reads at other replicas, in the background. An attacked answer is stored twice. A fetch that has met junk may
search for 16 s instead of 8. There is a new call, `compare`, and file names of 80 digits, both of which earlier builds ignore.

**Still open.** A member that knows an answer's ID can store thousands of junk copies beside it. Once all its first replicas have lost their disks, the answer is still
stored, but a fetch seldom finds it. Junk that was planted under an earlier build is noticed only when a copy of that answer next moves.

**Attempt to break it.** In the simulator, a member padded 32 copies in a field that no signature covers. Their announcement was too large for a frame, and an
honest peer threw an exception on its loop. Padding is now dropped when a copy arrives (`QuotasTest.bytesThatNoSignatureCoversAreNeitherStoredNorPassedOn`,
which fails without that). Rivals also got round a site's share of the room, so a replica with less than a ninth of its room left now makes none, and does not defend an answer in this way.
