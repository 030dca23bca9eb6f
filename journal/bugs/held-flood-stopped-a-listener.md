# A held flood stopped a listener for good

**Fixed.** Hang. A model tester found it, at 4152a8b68.

**How it showed.** With 1 GB, 15,000 lines of 300 refusals each came from another zone, and were held. Their batch exceeded the store's memory, and was tried for ever. Another firewall's later lines were never stored.

**Cause.** The queue, its batches and the rereading of held lines all counted records, and not their rows or bytes. So did a follower, for held rows.

**Fix.** The queue weighs a held record by its rows and its text. It makes TCP senders wait at 100,000, and commits parts of 50,000. Rereading takes 4 MB at a time. The other firewall's 10 lines are now stored.

**Test.** `SenderHistoriesTest.aHeldFloodIsCommittedInPartsAndReadAgainInParts`.

**Cost.** After a reload, held lines are read again at about 10,000 a second, where it was 20,000.

**Attempt to break it.** A model tester sent 15,000 lines of 300 refusals to a peer with 1 GB, and then reloaded it with their zone. All 4.5 million rows and ten later lines were stored once. The 4,620 lines for which there had been no room to hold kept their doubt.
