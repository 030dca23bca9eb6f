# Lines that were shipped to 0.2.0 were stored twice if they were read again after the upgrade

**Open.** Wrong answer. An independent model tester of the operator's tools found it.

**How it showed.** A restarted shipper sent 50 lines again, with new stamps. That gave 100 rows, and none was held.

**Cause.** 0.2.0 kept only the hash of a line together with its shipper's stamp.

**Tried.** Holding a stamped record if a batch from before the upgrade has a row of its time, addresses and ports from the same sender. It had no effect on a real store: the table `upgrade` marks where 0.2.0 began, and nothing marks where it ended. With such a mark, that should work.

**Test.** `ShipmentTest.aLineThatWasKnownOnlyWithItsStampBeforeTheUpgradeIsHeld`.
