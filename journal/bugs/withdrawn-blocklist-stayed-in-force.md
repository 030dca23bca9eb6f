# A withdrawn blocklist stayed in force

**Fixed.** Wrong answer. An independent model tester who followed up others' leads found it, at 6c7137c4.

**How it showed.** A bad list's held last line was stored. Withdrawing the list then took no row.

**Cause.** Storing a held entry copies the whole list into a new batch.

**Fix.** The copy names its original, and is withdrawn with it.

**Test.** `CorrectedImportsTest.aBlocklistIsWithdrawnThoughItsHeldEntryHasBeenStored`.

**Cost.** A copy that 0.2.0 made must be withdrawn by its own number.
