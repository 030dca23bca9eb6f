# A table's bad rows lay outside their gap

**Fixed.** Lost data. A model tester found it, at 4152a8b68.

**How it showed.** A day's CSV was sorted by source or by bytes, and three rows had a thousands separator. Questions about their hours gave 0 rows and no warning.

**Cause.** A malformed row was dated by its neighbours, as a log's line is.

**Fix.** An imported table that loses a row also gets a gap over all the times that it has.

**Test.** `LossesTest.aTablesBadRowMayBeOfAnyOfItsTimes`.

**Cost.** A table that is sorted by time gets that wide gap too, since its bad row may be the one that is out of order.
