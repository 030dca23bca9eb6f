# One note from a stolen key blinded a site's witnesses for good

**Fixed.** Security. It was V3 in the review of f9e5d496.

**How it showed.** A thief signed a note with the highest incarnation. After the key had been replaced, the witnesses kept that note, and a later loss went unnoticed.

**Cause.** Notes were ranked by incarnation, whichever key had signed them, and the site's count overflowed.

**Fix.** A note carries the generation of the site's admission, and is ranked by that first. A witness refuses a generation that its roster does not show. A new generation does not carry an absurd count over.
The site stops believing the old key's notes only a minute after a quorum has replied, and no longer after a minute of silence.

**Test.** `RecoveryTest.aNewKeyOutranksWhateverAThiefSignedWithTheOldOne`.

**Cost.** Notes and the site's own file gained a field. Witnesses that run the earlier release still rank in the old way.
