# Withdrawing a posted batch left its rows

**Fixed.** Wrong answer, in no release. A model tester found it in [the admission of posted rows](removed-data-came-back.md).

**How it showed.** A post without a key had 100 rows stored, and 7 held as `possibly_erased`. Withdrawing the number in its reply got a 200, and left the 100.

**Cause.** The held rows take a batch of their own, which the reply names. Only under a key does a request's last number stand for all its batches.

**Fix.** Such a post gets a key that nobody will repeat.

**Test.** `PostedRowsTest.theNumberInTheReplyWithdrawsBothTheStoredRowsAndTheHeld`.

**Cost.** None for a post of which nothing is held.
