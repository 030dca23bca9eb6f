# A line that was cut swallowed the next, and gave a row of a packet that never was

**Fixed.** Lost data. It was found by an independent tester of the connectors.

**How it showed.** A log ended inside a line, as after a power cut or on a full disk, and its writer went on. The joined line gave one row,
with the first packet's source and the second's port. A stored line was also stored again if a piece of it was joined to another program's
line.

**Cause.** Zeros were dropped only before a line, and the parsers took the first value of each name.

**Fix.** A line with zeros inside it, or with two of what a message has once, is counted as `truncated`. The line after the zeros is read.
So is a second line that begins with a syslog time, except from an ASA or a FortiGate, whose messages can quote a stranger. At a seam, a
line that begins twice is in doubt.

**Test.** `ChangedFilesTest.aCutLineDoesNotSwallowTheNext` and `aPieceOfAStoredLineIsJoinedToAnotherProgramsLine`, and three lines of
`LineParsersTest`, which fail without the fix.

**Cost.** Reasoned: one more search of each line.

**Attempt to break it**, by an independent tester, on 8635c537. Lines of six formats were cut at every place and joined to the next. With zeros between them the
next line was always stored rightly, and no row mixed two packets' addresses or ports. Without zeros, a cut in the header still gave the next line a wrong time,
a piece that was joined to another program's line could give a row with a missing or shortened port, and a whole MikroTik line whose prefix held ": in:" was
dropped.

**What came of it.** Those three have [a file of their own](cut-header-gave-the-next-line-its-time.md).
