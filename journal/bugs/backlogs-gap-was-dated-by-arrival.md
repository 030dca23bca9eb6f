# A backlog's unreadable records left their gap at the wrong time

**Fixed.** Wrong answer. An independent model tester of the connectors found it.

**How it showed.** A shipper's batch was three hours old, and none of its lines had a verdict. A count over their time gave 0 with no warning. A syslog relay's backlog did the same.

**Cause.** The gap was dated by arrival, and only good records showed how late a sender is.

**Fix.** `StatedTimes` finds the time in a record that cannot be read, and the gap reaches back to it. A shipped line without one has its wrapper's.

**Test.** `ShipmentTest.theGapOfABacklogsBadRecordReachesItsTime` and `SourcesTest.theGapOfABadLineFromARelaysBacklogReachesItsTime`.

**Cost.** The gap spans all the time from the record to its arrival, which is long if a device's clock is far behind.
