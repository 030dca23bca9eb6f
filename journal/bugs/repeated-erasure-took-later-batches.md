# A repeated erasure took batches that came after it

**Fixed.** Lost data. An independent model tester of the operator's tools found it, at 6c7137c4.

**How it showed.** A site erased an address, went back to 0.1.0 by its backup, and acknowledged 500 flows of that address. The next upgrade deleted them.

**Cause.** A repeat took the whole store to be older than the erasure.

**Fix.** The journal has the erasure's time. A repeat takes the batches that were committed by then, and of later ones only files' rows that are dated by then, since those may have been read again. An entry of 0.2.0 has the time of the journal's last change.

**Test.** `WithdrawalTest.aRepeatedErasureSparesLaterBatches`.

**Cost.** It relies on the site's clock.
