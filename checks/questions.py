"""Each question twice: as SQL in the docstring, and as the plain Python that is its reference.

A function gets the covered snapshots, with flows and firewall already cut to the window that
{window} stands for. Rows are compared in order if the SQL ends with a LIMIT.
"""

import ipaddress
from collections import Counter, defaultdict

from logs import MINUTE, RARE_SIZE, address_order, subnet, time_text

QUESTIONS = {}


class QueryFails(Exception):
    """The right reply is 422."""


def question(function):
    QUESTIONS[function.__name__] = function
    return function


def groups(rows, key):
    grouped = defaultdict(list)
    for row in rows:
        grouped[key(row)].append(row)
    return grouped.items()


def total(rows):
    return sum(row.bytes for row in rows) if rows else None


def listed(address, networks):
    """The blocklists use only these prefix lengths."""
    return any(subnet(address, *bits) in networks for bits in ((21, 48), (24, 48), (32, 128)))


def widespread_by_subnet(data, blocked):
    spread = Counter(address for address, _ in {(row.src_ip, row.site) for row in data.flows})
    kept = [row for row in data.flows if spread[row.src_ip] > 3 and blocked(row)]
    rows = [[net, len({row.src_ip for row in group}), total(group)]
            for net, group in groups(kept, lambda row: subnet(row.src_ip, 24, 48))]
    return sorted(rows, key=lambda row: (-row[2], ipaddress.get_mixed_type_key(ipaddress.ip_network(row[0]))))[:100]


@question
def flagship(data):
    """WITH widespread AS (SELECT src_ip FROM flows WHERE {window} GROUP BY src_ip HAVING count(DISTINCT site) > 3)
    SELECT subnet(f.src_ip, 24) AS net, count(DISTINCT f.src_ip), sum(f.bytes) AS total
    FROM flows f JOIN widespread w ON w.src_ip = f.src_ip
    WHERE {window} AND EXISTS (SELECT 1 FROM blocklist b WHERE b.site = f.site AND ip_in(f.src_ip, b.network))
    GROUP BY 1 ORDER BY total DESC, net LIMIT 100"""
    networks = {site: {row.network for row in rows} for site, rows in groups(data.blocklist, lambda row: row.site)}
    return widespread_by_subnet(data, lambda row: listed(row.src_ip, networks.get(row.site, ())))


@question
def flagship_on_any_blocklist(data):
    """WITH widespread AS (SELECT src_ip FROM flows WHERE {window} GROUP BY src_ip HAVING count(DISTINCT site) > 3)
    SELECT subnet(f.src_ip, 24) AS net, count(DISTINCT f.src_ip), sum(f.bytes) AS total
    FROM flows f JOIN widespread w ON w.src_ip = f.src_ip
    WHERE {window} AND EXISTS (SELECT 1 FROM blocklist b WHERE ip_in(f.src_ip, b.network))
    GROUP BY 1 ORDER BY total DESC, net LIMIT 100"""
    networks = {row.network for row in data.blocklist}
    return widespread_by_subnet(data, lambda row: listed(row.src_ip, networks))


@question
def census(data):
    """SELECT site, count(*), sum(bytes), count(dst_port), min(ts), max(ts) FROM flows WHERE {window} GROUP BY site"""
    return [[site, len(rows), total(rows), sum(row.dst_port is not None for row in rows),
             time_text(min(row.ts for row in rows)), time_text(max(row.ts for row in rows))]
            for site, rows in groups(data.flows, lambda row: row.site)]


@question
def top_talkers(data):
    """SELECT src_ip, sum(bytes) AS total, count(*) FROM flows WHERE {window}
    GROUP BY src_ip ORDER BY total DESC, src_ip LIMIT 300"""
    rows = [[address, total(group), len(group)] for address, group in groups(data.flows, lambda row: row.src_ip)]
    return sorted(rows, key=lambda row: (-row[1], address_order(row[0])))[:300]


def total_duration(rows):
    times = [row.duration_ms for row in rows if row.duration_ms is not None]
    return sum(times) if times else None


@question
def quiet_talkers(data):
    """SELECT src_ip, count(*), count(duration_ms), sum(duration_ms), sum(bytes) FROM flows WHERE {window}
    GROUP BY src_ip HAVING count(*) >= 2 AND 20 > sum(packets)"""
    return [[address, len(group), sum(row.duration_ms is not None for row in group), total_duration(group), total(group)]
            for address, group in groups(data.flows, lambda row: row.src_ip)
            if len(group) >= 2 and sum(row.packets for row in group) < 20]


@question
def briefest_talkers(data):
    """SELECT src_ip, sum(duration_ms) AS busy, count(*) FROM flows WHERE {window}
    GROUP BY src_ip ORDER BY busy, src_ip DESC LIMIT 200 OFFSET 30"""
    rows = [[address, total_duration(group), len(group)] for address, group in groups(data.flows, lambda row: row.src_ip)]
    rows.sort(key=lambda row: address_order(row[0]), reverse=True)
    return sorted(rows, key=lambda row: (row[1] is None, row[1] or 0))[30:230]


@question
def ports(data):
    """SELECT dst_port, proto, count(*), sum(packets), max(bytes), min(duration_ms), avg(duration_ms)
    FROM flows WHERE {window} GROUP BY 1, 2"""
    rows = []
    for key, group in groups(data.flows, lambda row: (row.dst_port, row.proto)):
        times = [row.duration_ms for row in group if row.duration_ms is not None]
        rows.append([*key, len(group), sum(row.packets for row in group), max(row.bytes for row in group),
                     min(times, default=None), sum(times) / len(times) if times else None])
    return rows


@question
def timeline(data):
    """SELECT time_bucket(INTERVAL '1' MINUTE, ts), count(*), sum(bytes) FROM flows WHERE {window} AND proto = 6 GROUP BY 1"""
    tcp = [row for row in data.flows if row.proto == 6]
    return [[time_text(minute * MINUTE), len(rows), total(rows)] for minute, rows in groups(tcp, lambda row: row.ts // MINUTE)]


@question
def scanners(data):
    """SELECT src_ip, count(DISTINCT dst_ip), count(DISTINCT site) FROM flows WHERE {window} AND dst_port = 22
    GROUP BY src_ip HAVING count(DISTINCT dst_ip) > 8"""
    ssh = [row for row in data.flows if row.dst_port == 22]
    rows = [[address, len({row.dst_ip for row in group}), len({row.site for row in group})]
            for address, group in groups(ssh, lambda row: row.src_ip)]
    return [row for row in rows if row[1] > 8]


@question
def denied_elsewhere(data):
    """SELECT f.site, count(*), sum(f.bytes) FROM (SELECT * FROM flows WHERE {window}) f
    JOIN (SELECT DISTINCT site, src_ip FROM firewall WHERE {window} AND action = 'deny') d
    ON d.src_ip = f.src_ip AND d.site <> f.site GROUP BY 1"""
    deniers = dict(groups({(row.src_ip, row.site) for row in data.firewall if row.action == "deny"}, lambda pair: pair[0]))
    joined = [row for row in data.flows for _, site in deniers.get(row.src_ip, ()) if site != row.site]
    return [[site, len(rows), total(rows)] for site, rows in groups(joined, lambda row: row.site)]


@question
def never_at_a_firewall(data):
    """SELECT count(*), count(DISTINCT src_ip), sum(bytes) FROM flows f WHERE {window}
    AND NOT EXISTS (SELECT 1 FROM firewall w WHERE {window} AND w.src_ip = f.src_ip)"""
    seen = {row.src_ip for row in data.firewall}
    rows = [row for row in data.flows if row.src_ip not in seen]
    return [[len(rows), len({row.src_ip for row in rows}), total(rows)]]


@question
def not_blocked_at_home(data):
    """SELECT s.kind, count(*), sum(bytes) FROM flows f JOIN sites s ON s.site = f.site WHERE {window}
    AND NOT EXISTS (SELECT 1 FROM blocklist b WHERE b.site = f.site AND f.src_ip <<= b.network AND b.reason = 'scan')
    GROUP BY 1"""
    scans = [row for row in data.blocklist if row.reason == "scan"]
    networks = {site: {row.network for row in rows} for site, rows in groups(scans, lambda row: row.site)}
    kept = [row for row in data.flows if not listed(row.src_ip, networks.get(row.site, ()))]
    return [[kind, len(rows), total(rows)] for kind, rows in groups(kept, lambda row: data.kinds[row.site])]


@question
def blocklist_sizes(data):
    """SELECT s.site, count(b.network), count(DISTINCT b.network) FROM sites s LEFT JOIN blocklist b ON b.site = s.site
    GROUP BY 1"""
    networks = {site: [row.network for row in data.blocklist if row.site == site] for site in data.kinds}
    return [[site, len(own), len(set(own))] for site, own in networks.items()]


@question
def lookup(data):
    """SELECT DISTINCT site, dst_port FROM flows WHERE {window} AND src_ip = '10.0.0.0' AND packets > 200"""
    return list(map(list, {(row.site, row.dst_port) for row in data.flows if row.src_ip == "10.0.0.0" and row.packets > 200}))


@question
def reversed_actions(data):
    """SELECT reverse(action), count(*) FROM firewall WHERE {window} GROUP BY 1"""
    return [[action[::-1], len(rows)] for action, rows in groups(data.firewall, lambda row: row.action)]


# These use an operator whose meaning differs between an older plan version and this one.
CHANGED_QUESTIONS = ("reversed_actions",)


@question
def division(data):
    """SELECT sum(1000000 / (1000003 - bytes)) FROM flows WHERE {window}"""
    if any(row.bytes == RARE_SIZE for row in data.flows):
        raise QueryFails
    return [[sum(int(1_000_000 / (RARE_SIZE - row.bytes)) for row in data.flows) if data.flows else None]]


@question
def every_flow(data):
    """SELECT packets FROM flows WHERE {window}"""
    if len(data.flows) > 100_000:
        raise QueryFails
    return [[row.packets] for row in data.flows]


def sql(name, oldest, newest):
    """The window runs from `oldest` to `newest` seconds before as_of. It has no end if `newest` is None."""
    window = f"ts >= now() - INTERVAL '{oldest} seconds'"
    if newest is not None:
        window += f" AND ts < now() - INTERVAL '{newest} seconds'"
    return QUESTIONS[name].__doc__.format(window=window)
