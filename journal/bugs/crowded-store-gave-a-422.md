# A question that fits got a 422 when others ran beside it

**Fixed.** Broken promise. An independent model tester of the core found it, at 9550106e6.

**How it showed.** With six analysts and a site of 1g, 12 of 87 questions were told that they need more memory. Each was answered when asked alone.

**Cause.** All statements share the store's memory. A failure in the last lane was taken for one that an idle peer would meet too.

**Fix.** `Company` notes whether another reading, a compaction or the writer overlapped a reading. Only one that was alone lacks memory. Others are tried three times in the last lane, and then the site is `overloaded`.
The tester's script then had 92 answers, two 503s, one 429 and no 422.

**Test.** `CrowdedStoreTest`.

**Cost.** At a site that is never idle, a question that cannot fit in the store takes two more tries, and gets a 429 or 503 in place of a 422. Giving it the store alone would settle that, but small questions would wait for it.
