# Wrong rows from real logs, and a cookbook that blamed victims

An outside tester loaded 46 real files and ten minutes of two-way Zeek traffic. Three files stored wrong values without
a word, a source that stored nothing looked healthy, and the cookbook named victims as scanners. Our own tests had missed
all of it: the synthetic logs were inbound only, and the cookbook's test checked that Muster agreed with PostgreSQL, not
that the question was the right one.

## Counting each byte once

Cisco's ASA reports a connection in updates, which are increments, and again in its teardown, which is the total, in the
same fields. The sample's 8 connections of 65,603 bytes were stored as 130,362.

| option | bytes from the sample | drawback |
| --- | --- | --- |
| store every event | 130,362 | counts twice |
| store only updates | 64,759 | one teardown's update is not in the file, and an ASA that sends no updates would give nothing |
| **store only teardowns** | **65,603** | a long connection is unseen until it ends |

The second figure was counted from the file; that option was not built. Nor was a fourth, to store updates and then the
teardown's remainder: it needs a table of open connections, and would count twice after every restart. Zeek and Suricata
also report a connection only at its end, so the drawback is one that the other sensors share. Corelight's `conn_long` is
skipped for the same reason.

An exporter that has only running totals may never mark a flow's last report, so there the decoder does keep such a table,
and docs/ingest.md states its limits. With that and the look-up of sampling rates, decoding the ASR 9000 sample takes 243
to 318 ns a record, against 164 to 206 ns at ba52707 (three runs each, alternately, on a busy machine). At 200,000 records
a second the difference is about 2% of a core.

## Verdicts

The parser searched the whole prefix for "block" and the like, and assumed `drop` if it found nothing. So UniFi's accepted
packet became `deny`, because of its rule's description, and `NEW-CONN:` became `drop`. Now only a vendor's mark or a whole
word counts. The schema has no action for "unknown", so a line with no verdict is reported and not stored, unless the
operator has given a default. This changes what an existing source without `default_action` stores, and `muster status` says
so if it affects most lines. `[UFW AUDIT]` had been stored as `allow`, though ufw logs it before deciding.

## Who began a conversation

`reply` answers this at Zeek and Suricata sites, but ordinary NetFlow has one record for each direction and does not say.
The decoder fills it only where the record proves it, and the guess is left to the question, where the analyst can see it.
`CookbookTest` tried three conditions, on the same traffic in both forms:

| condition | Zeek | NetFlow without `reply` |
| --- | --- | --- |
| `NOT reply` | passes | fails: it keeps no row |
| `reply IS NOT TRUE` | passes | 5 recipes fail |
| **`NOT coalesce(reply, src_port < dst_port, false)`** | passes | passes |

The synthetic clients all use high ports, which flatters the last. In the real Zeek samples the client has the lower port
in 211 of 390 TCP and UDP connections, and 207 of those are one old Windows host calling port 16464. So the cookbook states
that limit, and the guess is never stored.

A missing `direction` is treated the other way round: the row is kept. Leaving such sites out would give an empty answer
under a full manifest, which is how the missing TCP flags of Zeek sites had gone unnoticed.

## The recipes

Six real peers with full-size two-way logs, under the default policy. The figures count rows whose source is one of the
sites' own IPv4 hosts. None of those hosts scans anything.

| recipe | before | after |
| --- | --- | --- |
| Vertical scans | 50 of 50 | 0 of 4 |
| A scan spread over a subnet | 43 of 50 | 0 of 1 |
| Sources that are new | 100 of 100 | 0 of 15 |
| Sources that favour hospitals | 20 of 20 | 0 of 20 |
| Hosts that call blocklisted addresses | 50 rows, of which 4 are infected hosts | those 4 |

Every site answered all 27 recipes, each in 1.8 s or less, or 2.1 s once the sites masked their own hosts.
The filters were not enough by themselves. Thresholds such as
"more than 2 ports" had been chosen to give rows on a test's 30 flows a site, and "Sources that are new" listed the lowest
hundred addresses. "Lateral movement" joined single flows across sites, which cannot work once a site masks its hosts. It
now looks within each site. A first draft told a login from a probe by its packets, but some ASAs send no packet counts, so
it uses bytes.

## Ten thousand indicators

The cookbook promised 10,000, and the API took 256 kB. I expected that raising the limit to the parser's 1 MiB would be
the whole fix. On real peers the question then went unanswered until its deadline: the signed query was 1.2 MB, and the
native signature library throws on more than 1 MiB. The earlier test of 10,000 indicators had run without a network, and so
without signatures. Longer messages now go to the portable library, which gives the same signatures. A list of 273 kB is
answered in 2.4 s on the six sites above. It still travels to every site as both text and plan, which has not been measured
in a large pact.
