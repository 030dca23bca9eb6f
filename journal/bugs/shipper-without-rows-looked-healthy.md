# A shipper that stored nothing looked healthy

**Fixed.** Lost data. An independent model tester of the connectors found it, at 6c7137c4.

**How it showed.** 1,000 records were skipped, with no problem.

**Cause.** Shippers' sources were exempt from the checks for missing rows.

**Fix.** They are checked as others are, and each token is also judged by itself.

**Test.** `ShipmentTest.aSoundShipperDoesNotHideOneWhoseRecordsGiveNoRow`.

**Cost.** A format that is shipped once is reported as silent after ten minutes, until a restart.
