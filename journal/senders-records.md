# One record for each sender

## The problem

Model testers got a false all-clear in eight ways that all had one shape: a source judged its senders together, or forgot what it knew of one.
A firewall died behind a relay, another's lines were all skipped, a router's clock was an hour behind, and rsyslog wrote into a dead connection. Each path had its own part of a watch:
`Exporters` had silences, `ShipperYields` had tokens without rows, the parser had zones, and `Downtime` had stops.

## The design

Every running path wraps its sink in a `Delivery`, for one datagram, line or batch. That counts records and times by the host that each line names.
`Exporters` gives those counts to a `SenderRecord` for the address, token or log, and to one for each host. `SenderRecord.findings` is the only place that makes a gap or a problem of them.

A gap is shown from memory while `findings` gives it. `Exporters.change` calls that before and after each change, and keeps for the store whatever it no longer gives.
So no rule has code of its own for ending, storing or being forgotten. The file of records is written after the store has those gaps, so a crash only makes one longer.

Sequence numbers stay with the decoders, since they belong to a port and a domain, and imports need them too. The record only counts what they have lost.

## The options

| question | option | outcome |
| --- | --- | --- |
| Whose record? | The host's in place of the address's | Not built. Every record from before the upgrade would fall silent, and a header that is misread would leave its address unwatched |
| | **Both** | A host is watched only once it has given a row, so a relay's servers are not. Its usual pause is at least its address's |
| A wrong clock? | Any record that is ten minutes off | Not built. Every backlog and backfill would leave a lasting doubt |
| | A gap while the sender is behind, stored only if its times jump | Not built. One shipment of old logs would warn about the present, and a sparse backlog jumps too |
| | **It stays as far off, within 1.5 s and a tenth of the time, for five seconds** | A backlog gains on the present, and a clock that stands still loses. A delivery whose records span ten minutes is no evidence, or a nightly upload would pass for a zone |
| A flow's time? | Its end, like a packet's time | Not built. Suricata logs an idle flow ten minutes late, as steadily as a clock would |
| | **The header's in NetFlow. A logged flow may be 20 minutes late, and it takes five** | A Zeek whose clock is 15 minutes behind is missed |
| A dead connection? | The gap ends when the address is heard | Not built. `logger` and rsyslog may share it |
| | It ends when each host is heard | Not built. A relay is back at once, and its quietest host may take hours |
| | **It ends when any host of that connection is heard** | Each record has the number of its last connection |
| No rows? | A gap for any sender without rows | Not built. All of a machine's syslog may go to one source |
| | A gap for another format's lines | Not built. Two sources may rightly read one file in two formats |
| | **A gap for the format's own lines under another tag, and a problem for an address or a token** | |

`RelayHistoriesTest` plays ten faults behind one relay, with restarts, by a made-up clock. It demands a gap over each missing or misdated row, and none for a backlog, a flood, or a server that stops.

## What it costs

One real peer with 3 GB on four shared cores took 300,000 lines, or 500,000 flows, by each path, after two rounds to warm up. The figures are its whole process's CPU, in microseconds for each record. The two builds ran alternately.

| path | 0.4.0 | with the records |
| --- | --- | --- |
| syslog over TCP, 20 hosts | 11.8, 12.5, 12.3 | 12.9, 13.0, 12.3 |
| a followed packet log, 20 hosts | 19.2, 20.5, 21.2 | 20.2, 20.3, 25.7 |
| shipped JSON lines | 11.5, 12.5, 12.7 | 14.6, 14.7, 14.3 |
| NetFlow 5 | 6.2, 4.8, 5.0 | 6.4, 6.5, 4.9 |

The records, with the rules for templates and new streams, added about 1,200 lines to `muster-ingest`, which is more than was hoped: they replaced only two small watches.
The shipped lines also pay for [the hash of their members](bugs/new-token-doubled-resent-lines.md). Finding each line's host by `SyslogTime`'s patterns took a fifth of the parser's samples, so a lower-case word after the time now skips them.
A first timing with one short round to warm up had shipping 2.3 times slower. The profile showed nothing of that size, and the longer rounds did not bear it out.

## What stays

- Programs that post to `/v1/tables` are not watched. Most are backfills, and each would be silent for a week.
- A sender that is always ten minutes late has the same bytes as one with a slow clock, and gets the doubt.
- Two NetFlow devices at one address are one sender for silence.
