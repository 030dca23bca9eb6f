# A malformed record's gap was dropped with the repeat after it

**Fixed.** Lost data. A model tester found it, at the start of 0.5.0.

**How it showed.** A backfill overlapped an earlier import, and its last row before the overlap was malformed. It was in no gap.

**Cause.** A gap travels with the next good record, and a record that is skipped or held lost its remarks.

**Fix.** Such gaps are stored by themselves, unless the records on both sides are copies.

**Test.** `LossesTest.aBadLineHasItsGapThoughTheNextIsStoredAlready`.

**Cost.** A gap before a batch's first record, if that is a copy, counts no records.
