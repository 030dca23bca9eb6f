# Slow disks were given more notes to write

**Fixed.** Owed answer. An independent tester found it, at 6c7137c4. That holds for this cause alone, in a simulated pact: **no real pact has been measured with the fix.**

**How it showed.** Under churn, 3,000 sites on one machine refused 8 of 12 questions that they owed. About 1,000 threads were waiting for syncs. That this cause explains it is inferred.

**Cause.** A witness replied only once it had written a note, so a slow disk looked like a cut link. After 400 ms the note went to 24 more members, whose writes made other notes late.
A notebook or an edition was also written again if it was asked for during its write.

**Fix.** A site that has no quorum after 200 ms repeats the note as one that need not be durable. The reply is a receipt, which confirms nothing. The site goes round only the witnesses that gave none, or could not write.
We first asked for receipts even with a quorum, and a test showed needless replies in a healthy pact.

| Writes to the state folders of 48 sites, for 288 batches | Quick disks | 0.5 s a write | 1 s | 4 s |
|---|---|---|---|---|
| Before | 2,934 | 5,733 | 3,327 | 1,165 |
| After | 2,900 | 2,694 | 2,408 | 1,120 |

**Test.** `RecoveryTest.slowerDisksAreGivenFewerWrites` and `aNoteIsWrittenOnceByEachWitnessHoweverSlowTheDisks`.

**Cost.** Up to eight more calls for a late note. If most witnesses' disks hang, a batch is acknowledged after a second with its note in their memory and the site's marks, where other members used to write it.

**What is left.** A batch still costs ten writes, or twenty syncs, on quick disks. Witnesses that lack the CPU to give a receipt within 200 ms still have their notes spread.
