# Erased rows with wrong times kept true records of those times out

**Fixed.** Lost data. A model developer found it in the code.

**How it showed.** A host's pings were stored in a zone that dated them hours ahead, and the host was erased. Once the zone was mended, its new pings were left out in silence for those hours.

**Cause.** An equal time, with equal addresses and ports, passed for proof that a row had been erased, even if that time came after the erasure.

**Fix.** A row that was dated over five minutes after its erasure proves that only while it still lies over a quarter of an hour ahead. After that, an equal one is held as `possibly_erased`.

**Test.** `WithdrawalTest.aRecordFromAfterAnErasureIsHeldIfAMisdatedOneLookedLikeIt`.

**Cost.** If the misdated lines are read again later in the same wrong zone, they are held until the operator drops them.

**Records from before the erasure** are still left out if a misdated row had their time and ports. The operator has asked for that host's records to go, and these would have gone had they come sooner.
Comparing the lines' texts too was rejected: an erased record that comes again through a shipper, or in another format, has another text, and would be held.

**Checked.** An independent model tester found that rows 2, 10 and 120 minutes ahead stayed out or were held.
