# Exports that waited filled the heap

**Fixed.** Crash. An independent model tester of the guards found it, at 6c7137c4.

Thirty-two clients exported an answer of 11 MB at once, and a peer with 700m ended. So did one export of 3.9 million short values.

**Cause.** The texts waited for one thread in no account, and an answer was parsed into a tree whatever its number of values.

**Fix.** An export is written inside its answer's room. Its values are counted first, and one that the heap could never hold gets a 413.

**Test.** `CrowdedPeerIT.fetchedAnswersWaitInTheirRoom`.

**Cost.** The text is scanned once more.
