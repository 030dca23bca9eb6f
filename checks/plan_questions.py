"""The questions of checks/plans, in the form that questions.py describes. Each invites a plan that keeps rows at home."""

import ipaddress
from collections import Counter, defaultdict

from logs import address_order, subnet, time_text
from questions import groups, listed, question, total

# A source at more sites than this is widespread. The SQL below repeats it.
THRESHOLD = 20


def sites_by_source(data):
    return Counter(address for address, _ in {(row.src_ip, row.site) for row in data.flows})


def widespread_flows(data):
    wide = {address for address, sites in sites_by_source(data).items() if sites > THRESHOLD}
    return [row for row in data.flows if row.src_ip in wide]


def by_subnet(flows):
    rows = [[net, len({row.src_ip for row in group}), total(group)] for net, group in groups(flows, lambda row: subnet(row.src_ip, 24, 48))]
    return sorted(rows, key=lambda row: (-row[2], ipaddress.get_mixed_type_key(ipaddress.ip_network(row[0]))))[:100]


def leaders(totals, count):
    """The greatest totals, then in the order of their keys, which are tuples of addresses."""
    least = sorted(totals.values())[-count:][:1]
    rows = [[*key, value] for key, value in totals.items() if value >= least[0]]
    return sorted(rows, key=lambda row: (-row[-1], *map(address_order, row[:-1])))[:count]


def sums(flows, key, value):
    totals = defaultdict(int)
    for row in flows:
        totals[key(row)] += value(row)
    return totals


def pair(row):
    return row.src_ip, row.dst_ip


@question
def widespread(data):
    """SELECT src_ip, count(DISTINCT site), count(*), sum(bytes) FROM flows WHERE {window} GROUP BY 1 HAVING count(DISTINCT site) > 20"""
    return [[address, len({row.site for row in rows}), len(rows), total(rows)]
            for address, rows in groups(widespread_flows(data), lambda row: row.src_ip)]


@question
def widespread_and_listed_at_home(data):
    """WITH widespread AS (SELECT src_ip FROM flows WHERE {window} GROUP BY src_ip HAVING count(DISTINCT site) > 20)
    SELECT subnet(f.src_ip, 24) AS net, count(DISTINCT f.src_ip), sum(f.bytes) AS total
    FROM flows f JOIN widespread w ON w.src_ip = f.src_ip
    WHERE {window} AND EXISTS (SELECT 1 FROM blocklist b WHERE b.site = f.site AND ip_in(f.src_ip, b.network))
    GROUP BY 1 ORDER BY total DESC, net LIMIT 100"""
    networks = {site: {row.network for row in rows} for site, rows in groups(data.blocklist, lambda row: row.site)}
    return by_subnet([row for row in widespread_flows(data) if listed(row.src_ip, networks.get(row.site, ()))])


@question
def widespread_and_listed_anywhere(data):
    """WITH widespread AS (SELECT src_ip FROM flows WHERE {window} GROUP BY src_ip HAVING count(DISTINCT site) > 20)
    SELECT subnet(f.src_ip, 24) AS net, count(DISTINCT f.src_ip), sum(f.bytes) AS total
    FROM flows f JOIN widespread w ON w.src_ip = f.src_ip
    WHERE {window} AND EXISTS (SELECT 1 FROM blocklist b WHERE ip_in(f.src_ip, b.network))
    GROUP BY 1 ORDER BY total DESC, net LIMIT 100"""
    networks = {row.network for row in data.blocklist}
    return by_subnet([row for row in widespread_flows(data) if listed(row.src_ip, networks)])


@question
def top_sources(data):
    """SELECT src_ip, sum(bytes) AS total FROM flows WHERE {window} GROUP BY 1 ORDER BY total DESC, 1 LIMIT 20"""
    return leaders(sums(data.flows, lambda row: (row.src_ip,), lambda row: row.bytes), 20)


@question
def top_pairs(data):
    """SELECT src_ip, dst_ip, sum(bytes) AS total FROM flows WHERE {window} GROUP BY 1, 2 ORDER BY total DESC, 1, 2 LIMIT 50"""
    return leaders(sums(data.flows, pair, lambda row: row.bytes), 50)


@question
def top_pairs_by_a_signed_sum(data):
    """SELECT src_ip, dst_ip, sum(packets - 150) AS total FROM flows WHERE {window} GROUP BY 1, 2 ORDER BY total DESC, 1, 2 LIMIT 30"""
    return leaders(sums(data.flows, pair, lambda row: row.packets - 150), 30)


@question
def busiest_pairs(data):
    """SELECT src_ip, dst_ip, count(*) AS n FROM flows WHERE {window} GROUP BY 1, 2 ORDER BY n DESC, 1, 2 LIMIT 40 OFFSET 5"""
    return leaders(Counter(map(pair, data.flows)), 45)[5:]


@question
def repeated_pairs(data):
    """SELECT src_ip, dst_ip, count(*) FROM flows WHERE {window} GROUP BY 1, 2 HAVING count(*) > 9"""
    return [[*key, count] for key, count in Counter(map(pair, data.flows)).items() if count > 9]


@question
def repeated_at_one_site(data):
    """SELECT site, src_ip, dst_port, count(*) FROM flows WHERE {window} GROUP BY 1, 2, 3 HAVING count(*) >= 15"""
    return [[*key, count] for key, count in Counter((row.site, row.src_ip, row.dst_port) for row in data.flows).items() if count >= 15]


@question
def hosts_tried(data):
    """SELECT src_ip, count(DISTINCT dst_ip) AS n FROM flows WHERE {window} GROUP BY 1 ORDER BY n DESC, 1 LIMIT 30"""
    return leaders(Counter((source,) for source, _ in set(map(pair, data.flows))), 30)


@question
def addresses_by_protocol(data):
    """SELECT proto, count(DISTINCT dst_ip), count(*) FROM flows WHERE {window} GROUP BY 1"""
    return [[proto, len({row.dst_ip for row in rows}), len(rows)] for proto, rows in groups(data.flows, lambda row: row.proto)]


@question
def flows_of_the_top_sources(data):
    """SELECT site, ts, src_ip, bytes FROM flows WHERE {window} AND src_ip IN
    (SELECT src_ip FROM flows WHERE {window} GROUP BY 1 ORDER BY sum(bytes) DESC, 1 LIMIT 3)"""
    top = {row[0] for row in top_sources(data)[:3]}
    return [[row.site, time_text(row.ts), row.src_ip, row.bytes] for row in data.flows if row.src_ip in top]


@question
def flows_near_the_largest(data):
    """SELECT site, ts, src_ip, dst_ip, bytes FROM flows WHERE {window} AND bytes > (SELECT max(bytes) / 2 FROM flows WHERE {window})"""
    half = max((row.bytes for row in data.flows), default=0) // 2
    return [[row.site, time_text(row.ts), *pair(row), row.bytes] for row in data.flows if row.bytes > half]


@question
def verdicts(data):
    """SELECT w.action, count(*), sum(f.bytes) FROM (SELECT * FROM flows WHERE {window}) f JOIN (SELECT * FROM firewall WHERE {window}) w
    ON w.site = f.site AND w.src_ip = f.src_ip AND w.dst_ip = f.dst_ip AND w.dst_port = f.dst_port
    AND f.ts BETWEEN w.ts - INTERVAL '3 seconds' AND w.ts + INTERVAL '3 seconds' GROUP BY 1"""
    def key(row):
        return row.site, row.src_ip, row.dst_ip, row.dst_port
    events = dict(groups((row for row in data.firewall if row.dst_port is not None), key))
    joined = [(event.action, row) for row in data.flows for event in events.get(key(row), ()) if abs(row.ts - event.ts) <= 3000]
    return [[action, len(pairs), sum(row.bytes for _, row in pairs)] for action, pairs in groups(joined, lambda each: each[0])]


@question
def soon_after_a_denial(data):
    """SELECT f.site, count(*), sum(f.bytes) FROM (SELECT * FROM flows WHERE {window}) f JOIN (SELECT * FROM firewall WHERE {window}) w
    ON w.site = f.site AND w.src_ip = f.src_ip AND f.ts BETWEEN w.ts AND w.ts + INTERVAL '3 seconds' WHERE w.action = 'deny' GROUP BY 1"""
    denials = dict(groups((row for row in data.firewall if row.action == "deny"), lambda row: (row.site, row.src_ip)))
    joined = [row for row in data.flows for event in denials.get((row.site, row.src_ip), ()) if 0 <= row.ts - event.ts <= 3000]
    return [[site, len(rows), total(rows)] for site, rows in groups(joined, lambda row: row.site)]
