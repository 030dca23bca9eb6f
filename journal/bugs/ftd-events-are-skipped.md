# An FTD's connection events were skipped

**Fixed.** Lost data. It was written up as a limit, and a model tester showed it at 4152a8b68.

**How it showed.** A blocked connection came as the event 430002, and gave no row and no gap.

**Cause.** `AsaParser` read only the messages that FTD shares with the ASA, since an FTD may send both kinds for one connection.

**Fix.** `FtdEvent` reads them. An end gives a flow in each direction. A start, or an end that blocks, gives a row of `firewall`. `RecentReports` remembers which kind of message first reported those addresses and ports for a start within three minutes, and the other kinds give no row. A line that is read again gets the same answer.

**Not chosen.** Skipping all events of a sender that has sent a teardown: the two kinds do not cover the same connections. Remembering the ports without a time: after one kind is turned off, NTP's fixed ports would be skipped for good.

**What stays.** No real FTD was run; the forms follow published samples. A connection counts twice if its two messages date its start over three minutes apart, and so does [a refusal in two imports](ftds-refusals-count-twice.md). A user agent that names a counter makes its event `ambiguous`, with a gap.

**Test.** `CiscoReportsTest`, which replaces `LineParsersTest.anFtdsConnectionEventIsARowOrAGap` and demands the row. It showed that `FirstPacketSecond` passed for a second syslog header. The tester's script now counts the event.

**Attempt to break it.** A model tester found that an access list's interval counted the hits of events again. It now claims its flow too, at the interval's middle.

**Cost.** Counts from an FTD rise, and importing such a file again [can hold its teardowns](ftds-old-file-is-held.md). Its saved memory grows by up to 590 KB.
