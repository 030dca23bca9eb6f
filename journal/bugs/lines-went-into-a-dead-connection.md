# Lines that went into a dead connection lay outside the gap

**Fixed.** Lost data. A model tester found it, at 4152a8b68.

**How it showed.** A site's machine was off for 28 s. rsyslog wrote into its dead connection for 20 s after the restart, and about 200 lines were lost with no gap. After an orderly restart, `logger` lost its next line.

**Cause.** A stop's gap ended when the port opened.

**Fix.** In [the senders' records](../senders-records.md), each host has the connection by which it last sent. If that ends otherwise than by its sender's closing it, `not_listening` lasts until any host of that connection is heard again. The file is saved within a second of such a change.

**Test.** `UnstoredRecordsTest.aStopsGapLastsUntilAConnectedSenderIsHeardAgain`, and `RelayHistoriesTest`.

**Cost.** After a restart, a quiet TCP sender has the gap until its next line, though it may have noticed the stop. The site cannot tell.

**Attempt to break it.** A model tester ended TLS connections of rsyslog, syslog-ng and Python in good order, and killed an idle rsyslog. None left a gap. A reset left one, rightly, since it discards what was not sent.
