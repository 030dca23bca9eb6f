# syslog-ng's repeats, and compressed messages, were skipped with no gap

**Fixed.** Lost data. A model tester of the connectors found both at e8344253d.

**How it showed.** The real syslog-ng with `suppress(5)` gave 21 of 30 rows and no gap. The real rsyslog with `compression.mode` gave none of 90, all counted as skipped.

**Cause.** Whatever lacked a firewall's mark was taken for another program's line, unless it had one of a few spellings. syslog-ng writes `Last message '...' repeated 9 times, suppressed by syslog-ng`, and compressed bytes have no mark either.

**Fix.** `LossNotices` knows all notices, of repeats and of drops. syslog-ng's is told before the mark is sought, since it has the firewall's tag and quotes 20 characters of its message.
A line that has no header and is not text is malformed. A connection may begin with a compressed frame, so that the last of those does not wait for a newline.

The other spellings come from the texts in the programs of rsyslog 8.2302, syslog-ng 3.38 and journald. Those of OpenBSD's syslogd and of ulogd are from memory. None of these was provoked in a real daemon.

**Not chosen.** Unpacking the messages, which would be a feature. Taking any undecodable byte for a loss, which would make a gap of each Latin-1 line of another program.
The counters in syslog-ng's `Log statistics` and rsyslog's `impstats` are running totals for all destinations, and are not read.

**Test.** `LossesTest.eachDaemonsRepeatsWithoutTheirTextAreCounted` and `aDaemonsNoticeOfAFirewallsLostLinesIsAGap`, `LineParsersTest.syslogNgsRepeatsAreCountedUnderAnyTag`, and `SourcesTest.aCompressedMessageIsAGap`. 21 of their cases failed before.
Both scripts now show the gap, as do all six lossy ways among the tester's 24 of relaying.

**Cost.** One more search for a fixed text in each firewall's line. A daemon does not say whose messages it has dropped, so such a gap may be needless.
Compressed datagrams and streams are counted by their pieces between newlines: 63 and 5 for 30 messages.

**Attempt to break it.** A model tester had `sudo` log the command `grep rsyslogd - discarding message`, which left a needless gap. The daemon's name must now be a tag, with its colon or as in RFC 5424.
