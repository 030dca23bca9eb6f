# A blocklist that had once been withdrawn was never loaded again

**Fixed.** Wrong answer. An independent model tester of the operator's tools found it, at 1c9cc3873.

**How it showed.** A feed served A, B, C and B again, and the first B was withdrawn. The site kept C in silence.

**Cause.** A withdrawn list's bar, which keeps it out after a restore, outlived later lists. 0.2.0 had no bars.

**Fix.** The bar holds only until its source has stored another list.

**Test.** `BlocklistsTest.aWithdrawnFeedStaysOutUntilItsContentChanges`.

**Cost.** One statement for a list that is barred.

**Attempt to break it**, by an independent model tester of the fixes. Withdrawing a list that had already been replaced barred it too. Now only a source's last list is barred: `withdrawingAListThatHasBeenReplacedDoesNotBarIt`.
