# A connection that was reported as open was in no answer

**Fixed.** Wrong answer. It was written up as a limit, and a model tester showed it at 4152a8b68.

**How it showed.** An ASA and a FortiGate each reported an open connection, one of them with 5 GB so far. A question about the last 15 minutes found neither, and had no gap.

**Cause.** Starts and interim reports were skipped, since the last report repeats their bytes.

**Fix.** Parsers pass such reports on, and `OpenFlows` counts them in the transaction of their batch, for syslog, NetFlow, shippers, followers and imports alike.
A report gives a row of what it adds, and the connection's end gives the rest. What has been counted is in the table of running totals, so a crash, an undone import and retention treat it as they do an exporter's.
A start waits ten seconds for its end, in the table `waiting_starts`, and then gives a row of no bytes.

| question | option | outcome |
| --- | --- | --- |
| Where are the totals kept? | In the sender's record | Not built. That is a file beside the store, so a crash between the two would lose or double bytes. Imports have none |
| | **In the store, with the rows** | |
| Is a report a record? | Yes, with a number and a hash | Not built. Every later line of a file that 0.4.0 had stored would change its number, and be held as a repeat |
| | **No. One that comes again adds nothing** | |
| What joins a report to its end? | The device's ID of the session | Not built. Ends would have to carry it through four paths, and not every format has one |
| | **The addresses, ports and protocol, and times that overlap** | Only one end takes the counted bytes off, so two firewalls that see one connection still give twice its bytes |
| What if the end comes first, as when files are imported newest first? | Keep an entry for every end | Not built. It doubles what a busy firewall writes, and 0.4.0 kept none |
| | **Seek its row among the flows, at a connection's first report** | |
| When does a start give a row? | At once | Not built. Nearly every connection of an ASA would be two rows |
| | After a minute | Not built. A question would miss it for that long, with no gap |
| | **After ten seconds** | In the run below, 50,000 connections gave 57,094 rows, since a seventh lasted 14 s. An end with no bytes, as a scan's, gives no second row |
| How is a row dated? | By the connection's start, as running totals of IPFIX are | Not built. A question about the last 15 minutes would still miss a connection that is an hour old |
| | **From the report before** | After five minutes without one, an empty row also marks the report's own time |

**Wrong guess.** That a report may begin three minutes after another of its connection, as an ASA's teardown of idle UDP may. With ports that were used again a minute after each end, shuffled reports gave 35,651 bytes for 30,209. Only a bare start now has that margin.

**Test.** `OpenFlowsTest`, on each path, and `LineParsersTest.aConnectionThatIsReportedAsOpenIsPassedOn`, which was expected to fail. The tester's script found 0 of 2 connections before, and finds both.

**Cost.** A connection that lasts over ten seconds, and whose start is logged, is two rows, and each interim report is one more for each direction. The bytes of a connection with interim reports are no longer all dated by its start.
With an ASA that sent 2,000 connections a second by syslog, a new peer used 0.43, 0.36 and 0.36 cores, against 0.22, 0.16 and 0.15 before, in turns on a busy machine. A source that reports no open connection pays one look-up after each start of the peer.

**What stays.** A report whose time would be held is left out, and its connection's end is held. A report in a file that has no end of any connection keeps its time when that file is imported with `--replace`.
