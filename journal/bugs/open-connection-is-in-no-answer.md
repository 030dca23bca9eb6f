# A connection that was reported as open was in no answer

**Fixed.** Wrong answer. It was written up as a limit, and a model tester showed it at 4152a8b68.

**How it showed.** An ASA and a FortiGate each reported an open connection, one of them with 5 GB so far. A question about the last 15 minutes found neither, and had no gap.

**Cause.** Starts and interim reports were skipped, since the last report repeats their bytes.

**Fix.** Parsers pass such reports on, and `OpenFlows` gives each a row of no bytes at its own time, for syslog, NetFlow, shippers, followers and imports alike. The end keeps its whole row, so no sum can change.
A start first waits ten seconds for its end, in the table `waiting_starts`. [An open connection's bytes are in no sum yet](open-connections-bytes-come-late.md), which that entry weighs against two designs that count them.

| question | option | outcome |
| --- | --- | --- |
| Is a report a record? | Yes, with a number and a hash | Not built. Every later line of a file that 0.4.0 had stored would change its number, and be held as a repeat |
| | **No. It is known by its row** | Its addresses, ports and time are sought among the stored flows |
| When does a start give a row? | At once | Not built. Nearly every connection of an ASA would be two rows |
| | After a minute | Not built. A question would miss it for that long, with no gap |
| | **After ten seconds** | 50,000 connections gave 57,094 rows, since a seventh lasted 14 s |
| How is a report's row dated? | By the connection's start | Not built. A question about the last 15 minutes would still miss a connection that is an hour old |
| | **By the report** | |

**Test.** `OpenFlowsTest`, on each path, and `LineParsersTest.aConnectionThatIsReportedAsOpenIsPassedOn`, which was expected to fail. The tester's script found 0 of 2 connections before, and finds both.

**Cost.** A connection that lasts over ten seconds, and whose start is logged, is two rows. So is a scan that an ASA lets in and times out. Each interim report is one more.
With an ASA that sent 2,000 connections a second by syslog, a new peer of 750a7e07d used 0.43, 0.36 and 0.36 cores, against 0.22, 0.16 and 0.15 before, in turns on a busy machine. That one also looked up each end.

**What stays.** A report whose time would be held is left out, and its connection's end is held. A report in a file that has no end of any connection keeps its time when that file is imported with `--replace`.

**Attempt to break it.** A model tester got [wrong bytes from the first form](open-connections-bytes-come-late.md). With rows of no bytes, another found those scripts right, and erased addresses stayed out when starts and interim reports came again.
