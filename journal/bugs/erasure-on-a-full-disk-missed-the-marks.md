# An erasure on a full disk never reached the marks

**Fixed.** Wrong answer. An independent model tester of the promises found it, at 6c7137c4.

**How it showed.** An erasure was acknowledged while the marks' disk was full. A later restore brought its rows back.

**Cause.** The journal was written after the commit, and a failure was only logged.

**Fix.** Its next version is written before the commit, or the removal is refused. It is renamed into place after the commit, or at the next start.

**Test.** `WithdrawalTest.aWithdrawalThatTheJournalCannotTakeIsRefused` and `aDraftThatACrashLeftCountsIfItWasCommitted`.

**Cost.** A removal needs room for a copy of the journal, and other batches wait for that write.
