# A listener that was removed and put back left no gap

**Fixed.** Wrong answer. An independent model tester of the earlier testers' leads found it, at 6c7137c4.

**How it showed.** A port changed its host by two reloads, as the manual advises. 82 of 233 messages were stored, with no gap.

**Cause.** Nothing remembered a removed listener.

**Fix.** A small file for each port has the time of its removal, and the port's next listener makes a gap from there.

**Test.** `UnstoredRecordsTest.theTimeBetweenAListenersRemovalAndItsReturnIsAGap`.

**Cost.** A port that is used again after months has a gap of months.
