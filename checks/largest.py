"""The largest input of each call, and the pieces of SQL that can be repeated. `crowds` sends them."""

import json
import time
from collections.abc import Callable
from dataclasses import dataclass
from itertools import count

import logs

MB = 1 << 20
RECENT = "ts >= now() - INTERVAL '1 hour'"
FEW = f"flows WHERE {RECENT} AND proto = 17"


@dataclass
class Request:
    """A body of nearly the limit, or none, and what the peer says to it when it comes alone."""

    body: Callable[[int], bytes] = lambda _: b""
    limit: int = 0
    status: int = 200
    query: str = ""
    when_repeated: int = 429


def address(number: int) -> str:
    return f"20.{number >> 15 & 255}.{number >> 7 & 255}.{number % 128 * 2}"


def filled(size: int, head: str, piece: Callable[[int], str], tail: str = "", gap: str = "") -> bytes:
    pieces, left = [], size - len(head) - len(tail)
    for text in map(piece, count()):
        left -= len(text) + len(gap)
        if left < 0:
            break
        pieces.append(text)
    return (head + gap.join(pieces) + tail).encode()


def padded(value: object) -> Callable[[int], bytes]:
    return lambda size: json.dumps(value).encode().ljust(size)


def log(header: str, line: str) -> Callable[[int], bytes]:
    """Dated yesterday, so that questions on recent logs stay light."""
    moment = logs.time_text(int(time.time() - 86_400) * 1000)
    return lambda size: filled(size, header, lambda n: line % (moment, address(n)))


def table(rows: int, note: int = 0) -> dict:
    columns = [{"name": "ip", "type": "inet"}, {"name": "score", "type": "integer"}, {"name": "note", "type": "text"}]
    return {"columns": columns, "rows": [[address(n), n % 1000, str(n).ljust(note, "x")] for n in range(rows)]}


def question(size: int) -> bytes:
    rows = min(100_000, size // 60)
    sql = f"SELECT count(*) FROM {FEW} AND src_ip IN (SELECT ip FROM iocs)"
    return json.dumps({"sql": sql, "min_coverage": 0.6, "tables": {"iocs": table(rows, size // rows - 30)}}).encode()


def local_answer(size: int) -> bytes:
    head = '{"local": true, "as_of": "2027-01-01T00:00:00Z", "sql": "", "warnings": [], "columns": [{"name": "ip", '
    head += '"type": "inet"}, {"name": "note", "type": "text"}], '
    head += '"manifest": {"members": 1, "covered": [], "missing": []}'
    return filled(size, head + ', "rows": [', lambda n: json.dumps([address(n), "x" * 150]), "]}", ",")


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def field(number: int, content: bytes) -> bytes:
    return varint(number << 3 | 2) + varint(len(content)) + content


def records(size: int) -> bytes:
    """A RecordBatch of lines that gave no rows."""
    lines = (field(6, b"\x08" + varint(n) + field(2, b"%100d" % n)) for n in range(size // 110))
    return field(1, b"0123456789abcdef") + field(2, b"crowd.log") + field(3, b"netfilter") + b"".join(lines)


def replacement(size: int) -> bytes:
    part = field(1, records(size // 16))
    return 16 * (varint(len(part)) + part)


FLOWS = log("ts,src_ip,dst_ip,proto,packets,bytes\n", "%s,%s,192.0.2.1,6,1,60\n")
DENIALS = log("ts,src_ip,dst_ip,proto,action\n", "%s,%s,192.0.2.1,6,deny\n")
SHIPPED = log("", '{"ts":"%s","src_ip":"%s","dst_ip":"192.0.2.1","proto":6,"packets":1,"bytes":60}\n')
WITHOUT_INPUT = """status members keys counters health roster roster/records sources imports held tables budgets audit
    grants answers saved-questions standing-questions named-lists networks"""

# In this order, a call that reads something follows the one that stores it.
REQUESTS = {
    "POST /v1/queries": Request(question, 32 * MB),
    "DELETE /v1/queries/{handle}": Request(),
    "GET /v1/answers/{id}": Request(),
    "GET /v1/exports/{id}": Request(query="?format=csv"),
    "GET /v1/contributions/{id}": Request(),
    "GET /v1/pages/{page}": Request(),
    "POST /v1/exports": Request(local_answer, 16 * MB, query="?format=csv"),
    "POST /v1/list-hashes": Request(question, 32 * MB),
    "POST /v1/lists": Request(
        lambda size: filled(size, "", lambda n: f"{address(n)} #".ljust(max(60, size // 100_000 + 1), "x") + "\n"),
        32 * MB),
    "POST /v1/context": Request(
        lambda size: padded({"addresses": [address(n) for n in range(min(100_000, size // 20))]})(size), 8 * MB),
    "PUT /v1/saved-questions/{name}": Request(lambda size: b'{"question": %s}' % question(size), 32 * MB),
    "GET /v1/saved-questions/{name}": Request(),
    "PUT /v1/standing-questions/{name}": Request(padded({"every_ms": 3_600_000}), 8192),
    "GET /v1/standing-questions/{name}": Request(),
    "POST /v1/standing-questions/{name}": Request(),
    "PUT /v1/named-lists/{name}": Request(padded({"file": "/no/such/list"}), 256 << 10, 400),
    "GET /v1/named-lists/{name}": Request(status=404),
    "DELETE /v1/named-lists/{name}": Request(status=404),
    "POST /v1/grants": Request(padded({"names": ["site-0001"], "times": 2, "expires_in_ms": 60_000}), MB,
                               when_repeated=400),
    "DELETE /v1/grants/{id}": Request(status=404),
    "GET /v1/pseudonyms/{address}": Request(status=404),
    "POST /v1/roster": Request(lambda size: field(15, bytes(size - 8)), 4 * MB, 400),
    "POST /v1/pact/open": Request(),
    "POST /v1/recovery/accept": Request(),
    "POST /v1/erasures": Request(padded({"address": "203.0.113.1"}), MB),
    "POST /v1/held/store": Request(padded({}), MB, 404),
    "POST /v1/held/drop": Request(padded({}), MB, 404),
    "POST /v1/imports/progress": Request(lambda size: filled(size, '{"logs": [', '"{:016x}"'.format, "]}", ","), MB),
    "POST /v1/imports/records": Request(records, 16 * MB),
    "POST /v1/imports/replacements": Request(replacement, 256 * MB, 409),
    "POST /v1/imports/end": Request(),
    "DELETE /v1/imports/{id}": Request(status=404),
    "DELETE /v1/batches/{sequence}": Request(when_repeated=404),
    "POST /v1/logs/{format}": Request(SHIPPED, 16 * MB),
    "POST /v1/tables/flows": Request(FLOWS, 64 * MB),
    "POST /v1/tables/firewall": Request(DENIALS, 64 * MB),
    "PUT /v1/tables/blocklist": Request(
        lambda size: filled(size, "network,reason\n", lambda n: f"{address(n)},{n:050}\n"), 64 * MB),
    **{f"GET /v1/{path}": Request() for path in WITHOUT_INPUT.split()},
    "GET /v1/batches": Request(query="?limit=10000"),
    "DELETE /v1/standing-questions/{name}": Request(when_repeated=404),
    "DELETE /v1/saved-questions/{name}": Request(when_repeated=404),
}


def repeated(whole: str, piece: str, gap: str = ", ") -> Callable[[int], str]:
    """The piece stands for the @, and is numbered at each #."""
    return lambda times: whole.replace("@", gap.join(piece.replace("#", str(n + 1)) for n in range(times)))


def nested(whole: str, before: str, core: str, after: str) -> Callable[[int], str]:
    return lambda times: whole.replace("@", before * times + core + after * times)


PIECES = {
    "columns": repeated(f"SELECT @ FROM {FEW} LIMIT 10", "bytes + #"),
    "measures": repeated(f"SELECT src_port, @ FROM {FEW} GROUP BY 1 ORDER BY 1 LIMIT 1",
                         "sum(bytes::float8) FILTER (WHERE dst_port = #)"),
    "distinct counts": repeated(f"SELECT @ FROM {FEW}", "count(DISTINCT src_port % (# + 1))"),
    "correlations": repeated(f"SELECT src_ip, @ FROM {FEW} GROUP BY 1 LIMIT 1", "corr(src_port, dst_port + #)"),
    "medians": repeated(f"SELECT @ FROM {FEW}", "percentile_cont(0.5) WITHIN GROUP (ORDER BY src_port + #)"),
    "keys": repeated(f"SELECT count(*) FROM {FEW} GROUP BY @ LIMIT 1", "src_port % (# + 1)"),
    "sort keys": repeated(f"SELECT src_ip FROM {FEW} ORDER BY @ LIMIT 1", "src_port % (# + 1)"),
    "cubes": repeated(f"SELECT count(*) FROM {FEW} GROUP BY CUBE (@) LIMIT 1", "src_port + #"),
    "windows": repeated(f"SELECT @ FROM {FEW} LIMIT 1", "lag(bytes) OVER (PARTITION BY src_port % # ORDER BY ts)"),
    "alternatives": repeated(f"SELECT count(*) FROM {FEW} AND (@)", "src_port + dst_port * # = 7", " OR "),
    "conditions": repeated(f"SELECT count(*) FROM {FEW} AND @", "src_port <> dst_port * #", " AND "),
    "constants": repeated(f"SELECT count(*) FROM {FEW} AND src_port IN (@)", "#"),
    "patterns": repeated(f"SELECT count(*) FROM {FEW} AND (@)", "host(src_ip) ~ '^#.*9$'", " OR "),
    "branches": repeated(f"SELECT sum(CASE @ END) FROM {FEW}", "WHEN dst_port = # THEN bytes", " "),
    "values": repeated("SELECT count(*) FROM (VALUES @) v", "(#, 'a#')"),
    "unions": repeated("@", f"SELECT max(src_port + #) FROM {FEW} GROUP BY dst_ip", " UNION "),
    "intersections": repeated("@", f"SELECT src_ip FROM {FEW} AND dst_port <> #", " INTERSECT "),
    "joins": repeated(f"WITH f AS (SELECT DISTINCT src_ip FROM {FEW}) SELECT count(*) FROM f @",
                      "JOIN f f# USING (src_ip)", " "),
    "subqueries": repeated("SELECT @", f"(SELECT max(src_port) FROM {FEW} AND dst_port = #)"),
    "blocklists": repeated(f"SELECT count(*) FROM {FEW} AND @",
                           "NOT EXISTS (SELECT 1 FROM blocklist WHERE src_ip <<= network AND reason = '#')", " AND "),
    "lists": repeated("@", f"SELECT count(*) FROM iocs, {FEW} AND src_ip = ip AND score >= #", " UNION ALL "),
    "named queries": repeated("WITH @ SELECT * FROM w1", "w# AS (SELECT #)"),
    "nested queries": nested("SELECT count(*) FROM @", "(SELECT DISTINCT src_port + 1 AS src_port FROM ", FEW, ") q"),
    "nested calls": nested(f"SELECT max(@) FROM {FEW}", "md5(", "host(src_ip)", ")"),
    "nested cases": nested(f"SELECT max(@) FROM {FEW}", "CASE ", "dst_port", " WHEN 1 THEN 2 WHEN 2 THEN 3 END"),
    "texts": lambda times: f"SELECT count(DISTINCT repeat(host(src_ip), {times})) FROM {FEW}",
    "series": lambda times: f"SELECT n, repeat(md5(n::text), 200) FROM generate_series(1, {times}) n",
}
