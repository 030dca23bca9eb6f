# More formats, with each byte counted once

A trial as a new administrator found that sFlow, nfdump, and the syslog of ASA, FortiGate, MikroTik and Proxmox could not be read, and
that a CSV file with one extra column was refused. Parsing them is routine. The decisions were about what a record means, because most
of these sources report a connection more than once. No speed was measured.

## nfdump: checked against our own decoder

We sent twelve exporters' real datagrams to nfcapd 1.7.1, printed them as JSON and as CSV, and compared the imported rows and bytes with
what our NetFlow decoder makes of the same datagrams.

| exporters | directly | from JSON | from CSV |
| --- | --- | --- | --- |
| nine, from softflowd to a Cisco ASR 9000 | | the same rows and bytes | the same |
| Cisco ASA, with updates | 65,603 bytes | 65,603 | refused |
| Cisco ASA, teardowns only | 888 | 888 | refused |
| Juniper MX80, sampled 1 in 1,000 | 3,989 | 3,989,000 | 3,989,000 |

- **The CSV does not say whether an ASA's record is an update or the total.** Storing all of them would count bytes twice. Dropping equal
  neighbours would fail for a long connection, whose updates differ. Such records have a start and no end, so they can be recognised. They
  are reported, with the advice to use JSON.
- **nfcapd scales sampled counters, and the output does not give the rate.** `sampling` stays NULL, so that nobody multiplies again.
- **A wrong guess:** that every record has a start. For the Barracuda, nfdump prints 1970, and the totals above did not show it. Such
  records now take the time of their arrival.
- The "out" counters are the reply in an ASA's or YAF's records, but NetFlow also defines them as the same direction on its way out. If they equal
  the "in" counters we store one row. That loses the reply of a symmetric exchange, such as a ping in `nfdump -b`. No sample has either case.

## ASA's syslog has one count for both directions

The teardown gives the sum of both directions, and does not say who began. The options were argued, not measured:

| option | fault |
| --- | --- |
| store only refusals | a site with only this log has no flows at all |
| halve the bytes between two rows | invents numbers, and makes a silent victim a source |
| one row, as the message lists the ends | every server that our users visit becomes the source |
| **one row, from the side that the "Built" message names** | a download looks like an upload, and the parser has state |

We chose the last. Totals are right, and so are questions about who contacts whom. The state is bounded, and losing it costs only the
orientation, which `reply` then shows as NULL. A built connection is not also stored as `allow`, since a logging access list reports it too.

## FortiGate: the end of a session, not its increments

Interim records (log ID 20) carry running totals. In the sample, three of them hold 9,167,796 bytes, against 12,177 in the six finished
sessions, and their sessions' last records would repeat all of it. Their `sentdelta` would show long sessions sooner, but has no count of packets beside it in
these samples, and one lost message would lose bytes for good. We store the end, as for the ASA's NetFlow. A long session is unseen until it ends.

## A mapping, not an expression language

`--map` could have taken SQL for DuckDB to run. But a failed cast ends a whole statement, and bad records must be counted while the rest are
kept. So a mapping only names fields, and each column accepts the spellings that exports use. AWS's flow logs are a built-in mapping. There is
none for the Elastic Common Schema, because whether its counters are totals or increments depends on the shipper.

A mapped import stores `::ffff:192.0.2.1` as IPv4. The schema keeps the two apart, and unmapped CSV still does. But ClickHouse's IPv6 columns hold
all IPv4 addresses in that form, and they would match no other site's rows.

## sFlow has no clock

A live sample gets its time of arrival. A file of raw datagrams has only its own date, so pcap files are read too, for NetFlow as well. `bytes` is
the IP length and not the frame's, so that it can be added to NetFlow's and Zeek's.

After the decoder was written, we ran it on eleven captures from Akvorado's tests, which are not among our samples because of their licence. All gave rows,
also for QinQ, VXLAN and expanded samples. Three are copies of a fourth with the count of samples lowered to one, and their leftover bytes are reported as
malformed. Jazzer found no crash in 1,000,000 inputs (`scripts/fuzz sflow`).
