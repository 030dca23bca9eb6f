# After an erasure under a clock that was ahead, collectors dropped the address's new records

**Fixed.** Lost data. An independent model tester of the operator's tools found it.

**How it showed.** The clock was 30 days ahead during an erasure, and was then put right. Syslog records of that address were dropped in silence, and would have been for 30 days.

**Cause.** Collectors took the journal's time of the erasure for true, even if it had not come yet.

**Fix.** An erasure came no later than when this run learnt of it, which the monotonic clock tells. If its saved time is later, nothing is dropped, and records from before that moment are held.
Lowering the saved time was rejected: one start under a clock that is behind would weaken every erasure for good.

**Test.** `WithdrawalTest.norDoesOneThatWasAheadDuringIt`.

**Cost.** Until the wrong time has passed, the address's flows that began before the peer's last start are held as `possibly_erased`.

**Checked.** An independent model tester found that syslog was kept, also after a restore. In one run, after over 25,000 rows had been erased under a fast clock, a followed file's new lines were held.
