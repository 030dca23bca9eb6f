# A table that few sites need cost every store a block

**Fixed.** Under a tight limit on size, fewer records were kept. Two older tests showed it, after [the fix for open connections](open-connection-is-in-no-answer.md).

**Cause.** Every store got the table `waiting_starts`, and its definition took DuckDB's metadata into another block.

**Fix.** That table and `cisco_batches` are made when they are first written. `SideTables.in` names those that a store has.

**Test.** `RetentionTest.itNeedsNoClockAndHidesNoRecordThatComesLater` and `WithdrawalTest.onAFullDiskAWithdrawalFreesItsRoomAndTheLimitOnSizeGoesOn`, which failed and are unchanged.

**Cost.** Two look-ups in the catalogue for each withdrawal and each measuring of the store.
