# Withdrawn lines came back after their device was renamed and a backup restored

**Fixed.** Wrong answer. An independent model tester of the fixes to removals found it.

**How it showed.** Twenty withdrawn lines were in answers again.

**Cause.** A line's hash depends on its device's name, and only the present name and none were tried.

**Fix.** A withdrawal also bars each line's source, place and time. A line that matches only those is held.

**Test.** `RemovalHistoriesTest.withdrawnLinesAreHeldOnceTheirDeviceHasAnotherName`.

**Cost.** 8 more bytes for each withdrawn line. If the path changes too, the lines are another source's, and are stored.
