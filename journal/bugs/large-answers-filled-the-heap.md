# Storing an answer that was within the limits ended the asking peer, or other sites' peers

**Fixed.** Crash or hang. It was D3 in the review of f9e5d496.

**How it showed.** With heaps of 682 MB, one answer of 41 MB or four of 17 MB ended the asking peer with `OutOfMemoryError`. Asked over a
thin link, one answer ended two other sites.

**Cause.** A copy was serialized twice for each of 16 replicas, and its text was copied whole several times. Nothing limited how many answers
a peer computed, checked, placed or fetched at once, and a receiver had no say in what was pushed to it.

**Fix.** An answer of over 256 KB is only offered. The asking peer, a coordinator or a replica fetches it in parts once it has room in a budget
that follows its heap, and all parts refer to the sender's one copy. [docs/limits.md](../../docs/limits.md#the-heap) lists the budgets. Of the relatives,
`AnswerJson`, `AnswerCodec` and `SignedAnswer.parse` no longer copy the text, and a text is unpacked only when there is room for its stated length.
Repair and the reading of large files wait for room. A reducer keeps large rows for one round only, and workers take turns to write large answers.
A root drops its rows once it has packed them, and its answer after the deadline. The history of answers queues a summary, and not the text.

**Test.** `LargeAnswersTest.answersThatAreStoredAtOnceTravelInPartsAndStayWithinEachPeersBudget`, and
`RoleScriptsTest.aRootHoldsOneLargeAnswerAtATimeAndComputesTheOthersAgain`, which fail without the fix, and `MemoryBudgetTest`.
On eight real peers of 682 MB, eight answers of 42 MB at once at one peer, sixteen of 16 MB, and 24 fetches at once were all answered.

**Cost.** Reasoned: a large answer takes at least one more round trip on each of its three hops. At 682 MB the largest answers go through a peer
one at a time, so one of many may be refused at its deadline, and a root that has no room computes the last stage twice. A text may have 64 MB, where
it could have 128; rows still have 48. The messages have new fields and one new call. An earlier build is still sent a copy whole, after it has declined the offer.

**Attempt to break it.** In a real pact of three peers of f9e5d496 and three new ones, answers of 8 MB were asked, stored and fetched in both directions. Seven real peers of 682 MB
gave eight answers of 41 MB at once, and went on answering while one was killed or paused. By reading, no honest peer of f9e5d496 wrote a text of over 64 MB, since its rows had 48 at most.
Two things broke, and have files of their own: [a slow sender could hold the room](slow-sender-held-the-room-for-answers.md), and [two readers parsed an answer without a bound](answer-was-parsed-without-a-bound.md).
Later, eight answers of 41 MB were asked at once of one peer and of seven, with heaps of 341 MB. Seven and five of them came, the rest were refused at the deadline, and no peer ended.
`LargeAnswerTurnTest` and `UplinkTest` now cover two limits that had no tests.
