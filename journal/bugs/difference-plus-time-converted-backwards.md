# A difference of times plus a time was converted the wrong way

**Fixed.** Wrong answer. It was found by an independent tester of the clients.

**How it showed.** `((ts - TIMESTAMP '2027-01-01') + TIMESTAMPTZ '2027-01-02 00:00+00') AT TIME ZONE 'Asia/Tokyo'` was 18 hours before PostgreSQL's value, and such a sum's text lacked its `+00`. The same tester saw `ROW() = ROW()` get a 500.

**Cause.** `Zones` reads from a time's spelling whether it has a zone. For a sum it followed the first operand, even if that was an interval, and then took the difference's first operand for the time.

**Fix.** The binder notes which expressions are intervals, and a sum has the zone of its other operand. Rows of no values are rejected.

**Test.** "A difference of times is an interval" in `calendar.test`, and `PlanningLimitsTest.rowsOfNoValuesAreNotCompared`.

**Cost.** None.

**Attempt to break it**, by an independent tester, on eaffaa10. 23 statements added intervals, differences, aggregates and subqueries to times with and without
a zone, and none gave other values than PostgreSQL. A difference plus a date is now rejected under `AT TIME ZONE`, which the previous release answered rightly.
