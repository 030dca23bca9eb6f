# Repeated messages counted once, and three other forms of log gave wrong rows

**Fixed.** Wrong answer. It was found by an independent tester of the connectors.

**How it showed.** rsyslog's `message repeated 9 times: [ ... ]` gave one row for nine. The structured data of RFC 5424 became part of a
rule, so that `[UFW AUDIT]` was stored as a drop. The offset in `dmesg --time-format iso` was ignored. In JSON lines, a refusal in a list of two
words was stored as a flow, and a time such as `1799200800.0` was refused.

**Cause.** The parsers knew none of these forms, and took the first reading that fitted.

**Fix.** `LineParser` takes off the wrapper and the structured data for every firewall's format, and parses a repeated message as often as it
says, up to 1,000 times. Further repeats are reported. So is `last message repeated 9 times` after a firewall's message, which lacks its text.
A fraction may follow a comma. The values of a JSON list are joined, so a verdict is found among them, and several ports are reported
and not taken for none. A decimal is read without an exponent.

**Test.** Nine lines of `LineParsersTest.parses`, its `repeatsWithoutTheirTextAreReportedAfterAFirewallsMessage`, and
`ColumnMappingTest.aVerdictMayBeInAListAndATimeMayEndInZeros`, which fail without the fix.

**Cost.** Reasoned: one line can now give 1,000 rows, which all have its time. Such lines give other rows than they did before, so an import of a
file that an earlier build has stored may be refused.

**Attempt to break it.** An independent tester found that a list such as `["connection", "end"]`, or one of TCP flags, now cost the record its
row. Only lists of ports, and lists with a verdict, are read now (`ColumnMappingTest.aListWithoutAVerdictCostsNoRow`).

**Another attempt**, by an independent tester, on dbdd33bf. Repeated messages counted rightly in five formats, and 100,518 such rows were stored once each
through four kills of a follower and two imports of its file. A JSON list in an unmapped field, such as tcp_flags ["SYN","ACK"], now makes the record malformed,
where it had been stored with NULL.
