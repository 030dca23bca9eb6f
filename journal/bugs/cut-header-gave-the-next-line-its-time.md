# A line that was cut in its header gave the next its time, and a whole MikroTik line was taken for a cut one

**Fixed.** Wrong answer. It was found by an independent tester of the connectors, who attacked [an earlier fix](cut-line-swallowed-the-next.md).

**How it showed.** A log ended inside a line's header or prefix, and its writer went on. The next packet was stored with the cut line's time,
and could get its verdict. A piece that was joined to another program's line gave a row with a missing or wrong port. Two joined lines of a
FortiGate before 5.6 gave one row of both. A MikroTik line whose prefix held `: in:` gave no row.

**Cause.** A cut was known only by two of what a message has once. For MikroTik that mark could be in a prefix, and an old FortiGate has none.

**Fix.** `SyslogHeaders` looks for the line's own form of header a second time. If that is before the message, the line is read from there,
unless another program's tag precedes it, since a stranger may then have written it. If any program's header is inside the message, the piece gives a row only
if its values are plainly whole. Otherwise the line is counted as `truncated`. A FortiGate's pairs are read from the last date before the log
ID, and a second log ID is a cut. MikroTik's mark is the last `: in:` before the protocol.

One cut cannot be told. A time, a host and a space, followed by a whole line of another host, is also what a relay writes before a header
that it does not understand. Such a line keeps the first time, since the second may be in another zone.

**Test.** `LineParsersTest.aLineThatIsCutAnywhereAndJoinedToTheNextGivesNoFalseRow`, and four lines of `parses`, which fail without the fix.

**Cost.** Reasoned: one more search of each line. If a relay repeats both the form of the time and the host's name, its lines are stored with
the inner time, and each is also counted as `truncated`.
