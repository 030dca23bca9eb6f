"""The questions of checks/giants, in the form that questions.py describes. Each ranks sources, or their networks."""

from collections import Counter
from collections.abc import Callable
from types import SimpleNamespace
from typing import Any

from plan_questions import leaders, sites_by_source
from questions import groups, question, total

Rows = list[list[Any]]
Measure = Callable[[list[Any]], Any]


def ranked(flows: list[Any], measure: Measure, count: int, having: Measure = bool) -> Rows:
    by_source = groups(flows, lambda row: (row.src_ip,))
    return leaders({source: measure(rows) for source, rows in by_source if having(rows)}, count)


@question
def most_widespread(data: SimpleNamespace) -> Rows:
    """SELECT src_ip, count(DISTINCT site) AS n FROM flows WHERE {window} GROUP BY 1 ORDER BY n DESC, 1 LIMIT 10"""
    return leaders({(source,): sites for source, sites in sites_by_source(data).items()}, 10)


@question
def ports_tried(data: SimpleNamespace) -> Rows:
    """SELECT src_ip, count(DISTINCT dst_port) AS n FROM flows WHERE {window} GROUP BY 1 ORDER BY n DESC, 1 LIMIT 10"""
    return ranked(data.flows, lambda rows: len({row.dst_port for row in rows} - {None}), 10)


@question
def heaviest_of_the_widespread(data: SimpleNamespace) -> Rows:
    """SELECT src_ip, sum(bytes) AS total FROM flows WHERE {window}
    GROUP BY 1 HAVING count(DISTINCT site) > 3 ORDER BY total DESC, 1 LIMIT 20 OFFSET 2"""
    return ranked(data.flows, total, 22, having=lambda rows: len({row.site for row in rows}) > 3)[2:]


@question
def busiest_without_small_flows(data: SimpleNamespace) -> Rows:
    """SELECT src_ip, count(*) AS n FROM flows WHERE {window}
    GROUP BY 1 HAVING min(bytes) >= 100 ORDER BY n DESC, 1 LIMIT 10"""
    return ranked(data.flows, len, 10, having=lambda rows: min(row.bytes for row in rows) >= 100)


@question
def busiest_never_denied(data: SimpleNamespace) -> Rows:
    """SELECT src_ip, count(*) AS n FROM flows f WHERE {window}
    AND NOT EXISTS (SELECT 1 FROM firewall w WHERE {window} AND w.src_ip = f.src_ip AND w.action = 'deny')
    GROUP BY 1 ORDER BY n DESC, 1 LIMIT 10"""
    denied = {row.src_ip for row in data.firewall if row.action == "deny"}
    return leaders(Counter((row.src_ip,) for row in data.flows if row.src_ip not in denied), 10)
