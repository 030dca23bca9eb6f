# Lines that were shipped to 0.2.0 were stored twice if they were read again after the upgrade

**Fixed.** Wrong answer. An independent model tester of the operator's tools found it.

**How it showed.** A restarted shipper sent 50 lines again, with new stamps. That gave 100 rows, and none was held.

**Cause.** 0.2.0 kept only the hash of a line together with its shipper's stamp.

**Fix.** The stored rows stand in for the missing hashes. A stamped record is held if an earlier format stored a row of its time, addresses and ports from the same sender.

**Test.** `ShipmentTest.aLineThatWasKnownOnlyWithItsStampBeforeTheUpgradeIsHeld`.

**Cost.** One more search for a batch that is dated up to a day after the upgrade. Of a line without a time, 0.2.0 kept nothing that a second reading shares.
