# A backlog from the repeated hour was stored an hour off

**Fixed.** Wrong answer. An independent model reviewer of the known limits showed that it has a fix, at 6c7137c4.

**How it showed.** A shipper's 60 lines of the first hour were stored in the second. A follower stored a line of the second in the first.

**Cause.** Streams took the reading nearer to now, however far. Followers took the first after any recent line.

**Fix.** The clock proves the second hour only within five minutes. A followed line that is read late is held until a step back places it.

**Test.** `RepeatedHourTest`.

**Cost.** A command once a year, after a delay or with a wrong clock. An import [still places a file's edge](well-formed-lines-with-two-meanings.md), and a batch that is just an hour late looks prompt.
