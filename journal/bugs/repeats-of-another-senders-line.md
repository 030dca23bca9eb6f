# Repeated lines were lost without their gap

**Fixed.** Lost data. A model tester found it, at 4152a8b68.

**How it showed.** `last message repeated 500 times` was skipped if another sender's line had come in between, or if it began a shipper's batch.

**Cause.** One flag for a whole port said whether the last line was a firewall's, and each batch began with it unset.

**Fix.** `SenderMemory` keeps that for each address and host. Where it is not known, the repeats are a gap.

**Test.** `LineParsersTest.repeatsWithoutTheirTextAreOfTheirOwnHostsLastLine`.

**Cost.** Repeats that are a host's first line after a start are a gap, whatever they repeat.
