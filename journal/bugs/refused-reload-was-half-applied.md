# On a full disk, a refused reload was half applied

**Fixed.** Lost data. An independent model tester of the connectors found it, at 6c7137c4.

**How it showed.** 100 rows waited for a full disk, and a reload moved their listener. The log said that the site kept its old configuration.
But the old port was closed, the new one was open, the new policy was left out, and the rows were never stored.

**Cause.** Closing a listener committed its queue, which can fail. That came after the steps that cannot be undone.

**Fix.** A reload first does all that can fail. None of its later steps has a checked exception any more.
A removed listener's queue goes to `Leftovers`, which tries until the store takes it. Until then it is a gap, and its source reports the full disk.
A removal that the disk cannot note is remembered in memory, so the port's return still leaves a gap. A peer that is leaving refuses a reload.

**Test.** `UnstoredRecordsTest.aListenerIsRemovedOnAFullDiskAndItsRowsStayAGap` and `whatARemovedListenerHoldsIsStoredOnceThereIsRoom`.

**Cost.** The removed listener's rows keep their memory until there is room.
