# A sender in another zone, a dead sender, and a stranger

## The problem

Two ordinary faults gave an answer of 0 rows with no warning, on a real peer with default settings.

- A firewall five hours west of the peer wrote local time. Its 85 lines were stored five hours early, so none was in the last 15 minutes.
- A firewall stopped sending. The site's health named it, but the manifest did not.

Also, a listener without `allow` took rows from anyone who could reach it.

## The zone

A line without a zone that is far from its arrival has two histories: another zone, or a backlog.

| option | outcome |
| --- | --- |
| Demand `time_zone` of every syslog source | Right, but the commonest site, with one zone, could no longer start without it. Not built |
| Infer the zone from the distance to the arrival | A backlog would be dated now. Not built |
| Release held lines once their sender is prompt again | A relay has senders of several zones. And the backlog of a sender to the east passes through "prompt" on its way. Not built |
| Hold the line unless `time_zone` is set, and read it again when it is | Chosen for syslog |
| Store it with the doubt `assumed_time` | Chosen for shippers |

Zones differ by a quarter of an hour at least, so ten minutes tells a wrong zone from a wrong clock.

Holding alone would not have been enough: `muster held store` gives the lines the peer's zone, which is the wrong one. So the collector's rereading of flows that awaited options became `Rereading`,
and syslog uses it too. The operator adds the line that `muster status` prints, reloads, and has the right rows.

A shipper's backlog is everyday traffic, since a shipper that starts reads its files from their beginning. Holding would keep a sound site's history out of answers, so it gets a doubt.

One more way to the same false answer turned up while writing this. Once the held area was full, a line left a gap at the time that it *stated*, five hours ago. That gap now reaches to its arrival.
And a busy firewall would fill that area within minutes, which loses its lines and stops every follower. So once the site holds 150,000 records, such lines are stored with the doubt.

**Cost.** A syslog sender in the peer's zone whose queue is over ten minutes long is held until `time_zone` is set. So is one whose clock is that far off.
With `time_zone` set, a second sender of another zone on that port is believed.

## The silence

`Exporters` already knew who was silent, by three usual pauses. That is now the gap `silent_sender`.

| question | choice |
| --- | --- |
| Store it while it lasts? | No. It is shown from memory, so a dead sender makes no batches |
| And when the sender is back, or is forgotten after a week? | Then it is stored. Otherwise a question about yesterday would be a false all-clear again |
| Over a restart? | The file of exporters says who was silent, and since when. It is written after the gap is stored |
| Shippers? | The same watch, by token. A dead shipper is the same fault |

**Cost.** A quiet sender has needless gaps until its longest pauses have come twice, and they stay. So does that of a shipper which catches up.
A retired sender is a warning for a week, unless the operator deletes its file. A sender is not missed before it has sent in five different seconds, nor in its first minute of silence.

## The stranger

A listener beyond loopback is refused at the start without `allow` or `tls_client_ca`. Defaulting to the site's `networks` was considered: every student's laptop is in those.
It costs one step in the upgrade.

## Tests

`SenderHistoriesTest` generates senders in three zones, with relays and backlogs. Their rows must be covered without the settings, and exact after them. `ExportersTest` has the silences.

## An independent attempt

A model that had written none of this sent 14 forms of line, of six kinds of firewall, from five hours west. All were held, and `time_zone` and a reload gave 13 their right time. The other also needed `header`. Silences by UDP, TCP, IPFIX and HTTP were gaps, which outlasted a kill and the removal of the source.

- **A followed file had the same false all-clear**, as when rsyslog writes a remote firewall's local times. Only a file's last line has a known arrival, which is the file's last change. If it names no zone and is between ten minutes and 26 hours from that, it has the doubt `assumed_time`.
  Holding would keep a copied file out of answers. It costs a needless doubt for a file that was copied within a day. An offset that rsyslog adds is believed.
- **A device that is quiet each night was missed again after a week.** Only the two longest pauses were kept, so when they expired, a pause of the day became the usual one. In the test that was the tenth night. Now each day's two longest are kept.
- Taking other messages for a sign of life was not built: a relay's own `MARK` lines would hide its dead firewall.
- A followed file has no `silent_sender`. Its reader can prove that it is whole, and every log that is quiet after a scan would get a gap that stays. The source's health names it after ten minutes. That was [reversed](unseen-writers.md#a-dead-writer).
- A backfill by HTTP that lasts five seconds makes its token a sender, which is then silent for a week. That is not mended.
