# Withdrawing a shipped batch left its rows behind

**Fixed.** Wrong rows stayed.

**Cause.** A shipper's batch takes a number for each table and one for its gaps, and its reply names the last. Withdrawing that took only the gap, or only one table's rows.
The reply to a batch that stored no record named the batch before it, so withdrawing that took somebody else's rows.

**Fix.** The ledger already noted which numbers a request took. The last now stands for them all, also for batches that 0.3.0 stored. The gaps come first, so that they can still be ended alone. A batch without records takes a number of its own.

**Not chosen.** One number for a request: a batch is of one table throughout the store, and flows and verdicts come mixed.

**What it cost.** One commit for a batch that has only skipped lines.

**Test.** `ShipmentTest.theNumberInAReplyWithdrawsAllThatItsBatchGaveAndNothingElse`.
