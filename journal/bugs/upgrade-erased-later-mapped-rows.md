# The upgrade erased mapped rows that came after an erasure

**Fixed.** Lost data, in no release. A model developer showed it, from a lead of the review of the fixes.

**How it showed.** With 0.2.0, erase `203.0.113.7`, and then import an older file with `::ffff:203.0.113.7`. The upgrade's first start deleted those rows.

**Cause.** [An earlier fix](erasure-missed-other-spellings.md) erased the mapped form as a repeat of the old erasure. A repeat takes a later file's older lines for erased ones that were read again.

**Fix.** The upgrade erases nothing. It cannot know for certain which batches came first: 0.2.0 saved no times, a restore dates the ledger's line anew, and the ledger forgets.

**Test.** `WithdrawalTest.andSparesMappedRowsThatWereImportedSince`.

**Cost.** The mapped rows that 0.2.0 left stay until their address is erased again.
