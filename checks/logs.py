"""Makes up log batches, and reads them back as rows."""

import csv
import ipaddress
from collections import namedtuple
from datetime import datetime, timezone
from functools import cache

MINUTE = 60_000
COLUMNS = {
    "flows": "ts,duration_ms,src_ip,dst_ip,src_port,dst_port,proto,packets,bytes,tcp_flags",
    "firewall": "ts,src_ip,dst_ip,src_port,dst_port,proto,action,rule",
    "blocklist": "network,reason,added_at",
}
ROWS = {table: namedtuple(table, "site," + columns) for table, columns in COLUMNS.items()}
TEXT_COLUMNS = {"src_ip", "dst_ip", "action", "rule", "network", "reason", "added_at"}
# Only a few flows have this size. One question divides by the distance from it.
RARE_SIZE = 1_000_003


def time_text(millis):
    return f"{datetime.fromtimestamp(millis // 1000, timezone.utc):%Y-%m-%dT%H:%M:%S}.{millis % 1000:03}Z"


def time_millis(text):
    return round(datetime.fromisoformat(text).timestamp() * 1000)


@cache
def address_order(text):
    address = ipaddress.ip_address(text)
    return address.version, int(address)


@cache
def subnet(text, v4_bits, v6_bits):
    return str(ipaddress.ip_network((text, v6_bits if ":" in text else v4_bits), strict=False))


def source(random):
    """A few sources are everywhere, and most are rare."""
    number = int(40_000 * random.random() ** 3)
    if number % 23 == 7:
        return f"2001:db8:{number % 50 + 1:x}::{number:x}"
    if number % 997 == 11:
        return f"::ffff:10.0.0.{number % 5}"
    return f"{(10, 130, 223)[number % 3]}.{number % 7}.{number // 21 % 40}.{number // 840}"


def scattered_source(random):
    number = random.randrange(500_000)
    if number % 29 == 3:
        return f"2001:db8:{number % 900 + 1:x}::{number // 900 + 1:x}"
    return f"{(10, 130, 223)[number % 3]}.{number % 7}.{number // 21 % 200}.{number // 4200}"


def moment(random, now, spread):
    """Mostly within the spread; but also late, early, and on or beside the edge of a minute."""
    draw = random.random()
    if draw < 0.15:
        return now - random.randrange(90 * MINUTE)
    if draw < 0.20:
        return (now // MINUTE - random.randrange(1, 40)) * MINUTE + random.choice((-1, 0, 0, 1))
    if draw < 0.21:
        return now + random.randrange(3 * MINUTE)
    return now - random.randrange(spread)


def batch(random, table, size, now, spread=2000, scattered=0):
    lines = [COLUMNS[table]]
    for _ in range(size):
        address = scattered_source(random) if scattered and random.random() < scattered else source(random)
        if table == "blocklist":
            network = subnet(address.removeprefix("::ffff:"), random.choice((21, 24, 24, 32, 32)), random.choice((48, 128)))
            lines.append(f"{network},{random.choice(('', 'scan', 'spam'))},")
            continue
        ts = time_text(moment(random, now, spread))
        port = random.choice(("", 22, 22, 53, 443, 443, 3389, random.randrange(1000, 1200)))
        common = f"{address},192.0.2.{random.randrange(60)},{random.randrange(65536)},{port},{random.choice((6, 6, 17))}"
        if table == "firewall":
            lines.append(f"{ts},{common},{random.choice(('allow', 'deny', 'drop', 'reject'))},")
            continue
        # Rare huge sizes overflow any narrow copy of a column, and any 64-bit sum.
        draw = random.random()
        size = RARE_SIZE if draw < 0.00003 else 2**62 if draw < 0.0001 else 2**33 if draw < 0.001 else random.randrange(90_000)
        lines.append(f"{ts},{random.choice(('', random.randrange(9000)))},{common},{random.randrange(1, 300)},{size},")
    return "\n".join(lines) + "\n"


def parse(site, table, text):
    header, *lines = csv.reader(text.splitlines())
    readers = [time_millis if name == "ts" else str if name in TEXT_COLUMNS else int for name in header]
    return [ROWS[table](site, *(read(field) if field else None for read, field in zip(readers, line))) for line in lines]
