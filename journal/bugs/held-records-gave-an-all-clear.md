# Held records gave an all-clear without a warning

**Fixed.** Wrong answer. An independent model that read what the project had admitted found it, at 6c7137c4.

**How it showed.** An attacker's only line was held, and the answer was 0, with "covers 1 of 1 sites (100.0%)".

**Cause.** Only the manifest's details counted held records, and for all times together.

**Fix.** They are a gap with the cause `held`, at their times. A held network is a gap of the blocklist. See [the
design](../losses-are-gaps.md).

**Test.** `RemarksTest.heldRecordsAreAGapOfTheirTimeUntilTheyAreSettled`, and the two after it.

**Cost.** While a site holds records, each question takes one more statement there. A held record warns in questions about either log.
