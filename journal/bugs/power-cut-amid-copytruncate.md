# A power cut amid `copytruncate` lost lines, or stored them twice

**Fixed.** Lost data. It was suspected by an independent tester of the connectors, and found with `OrdinaryRotationsTest` and by reading.

**How it showed.** After a power cut, three lines that a copy still had were once missing from the store. In the test, a copy that had been
cut short had lines stored again.

**Cause.** The copy may reach the disk while the end of the file itself does not. The follower went on in the file, and by the time that it
read the copy, those lines were older than the stored ones. That fits the three lines, but their files were not kept. A copy that was cut
short passed for a file that had lost its end. In such a file, a packet was mistaken for its own retry among the last stored lines, so that
the lines after it seemed new.

**Fix.** An unread copy that has the last stored line, and differs from the file, is read first. A rotation is passed over if another begins
with all that it has. If a stored line is found before its place, as many later lines as are missing are in doubt, unless they are newer
than all.

**Test.** `ChangedFilesTest.thePowerFailsBetweenACopyAndItsTruncation`, `aCopyThatWasCutShortIsPassedOver` and
`aFileLosesItsEndWithTheRetryOfAPacketThatItKeeps`, which fail without the fix.

**Cost.** Reasoned: an unread rotation is compared with those that begin alike. If lines are deleted from the middle of a followed file, new
ones of the last stored second are left out and reported.

**Attempt to break it**, by an independent tester, on eaffaa10. The real logrotate was run with copy and copytruncate, with and without compression, while the
peer was paused and killed. Each line was stored once. No real power cut was made.
