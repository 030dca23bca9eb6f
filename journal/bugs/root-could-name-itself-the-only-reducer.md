# A root could name itself the only reducer

**Fixed.** Security. security.md admitted it, and a model's review of the known issues at 6c7137c4 proposed the check.

**How it showed.** A modified root gave every partition to itself. Each aggregator then pushed it all of its cell's rows, however many.

**Cause.** An aggregator checked only that no reducer was the asker.

**Fix.** An aggregator applies the root's own rule, `Layouts`, to each of its seals. A root may keep half as many partitions as the rows call for, so
the aggregator demands that many, and no member with more than such a partition's share. A member may hold more only if half of those that the aggregator can reach are reducers already.
Otherwise the seal's rows stay, and only its sizes are reported. An honest root chooses its layout again as soon as it hears of such a seal.

The check goes by the seal alone. Taking the other cells to be as large would be tighter, but an honest root would fail it whenever one cell is flooded.
Rank cannot be checked, since a root passes over members that it cannot reach, or that are busy.
So a root still reads rows that are few or that the plan gathers, and keys that it calls hot. It can also choose accomplices as reducers.

**Test.** `RoleScriptsTest.aRootThatNamesItselfForEveryPartitionGetsNoLargeSeal` and `aLateSealThatOutgrowsTheLayoutGetsMoreReducers`.

**What it cost.** A seal that is late and far larger than the others makes the shuffle start again, even during a round. A root of 0.2.0 does not do that once a round has begun, so a later round with such a seal would not finish (reasoned).
