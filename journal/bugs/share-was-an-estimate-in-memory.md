# A restart forgot a token's share, and a first burst passed it

**Fixed.** A broken promise. A model found it by reading the code.

**How it showed.** A token's cost was known only when a question ended, and each question under way counted as much as the last one. So the first burst counted nothing. A restart gave the whole share back.

**Cause.** `Spending` was an estimate in memory.

**Fix.** It holds [what the sites have reported](../reported-charges.md), and is saved with each change. A question waits while the worst case of those under way would use up the rest.

**Test.** `TokenSharesTest`, and `OthersBudgetsIT.aTokenAtASiteWithoutLimitsIsHeldToItsShareInAFirstBurstAndAfterARestart`.

**Cost.** See that entry.
