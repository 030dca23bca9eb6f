"""The two loads. The heavy one reaches what a peer does only for many rows, or on a busy line."""

from dataclasses import dataclass

from questions import QUESTIONS

# They are written to most often, and every fault strikes one of them.
LARGE_SITES = ("site-0001", "site-0002", "site-0003")


@dataclass(frozen=True)
class Load:
    # The flows that a site starts with, if it is not one of those that have more.
    flows: int
    more_flows: dict
    # The share of rows whose source is drawn evenly from half a million, and so is seldom seen twice.
    scattered: float
    # Its records are all two hours old, so max_lag_ms must leave it out.
    lagging_site: str
    weights: dict
    deadlines: tuple
    uplink_megabits: dict


LIGHT = Load(
    flows=2000,
    more_flows=dict.fromkeys(LARGE_SITES, 50_000),
    scattered=0,
    lagging_site="site-0004",
    weights={name: 0.1 if name == "every_flow" else 2 if name.startswith("flagship") else 1
             for name in QUESTIONS if name not in ("quiet_talkers", "briefest_talkers")},
    deadlines=(1, 40, 300, 1500, 3000, 3000, 6000, 6000, 6000),
    uplink_megabits={})

# `cluster up --wide-area` tells the pact that these two have thin links.
THIN_SITES = ("site-0004", "site-0009")

HEAVY = Load(
    flows=45_000,
    more_flows=dict.fromkeys(THIN_SITES, 70_000),
    scattered=0.7,
    lagging_site="site-0005",
    weights={name: 0.1 if name == "every_flow" else 4 if name.startswith("flagship") or name.endswith("talkers") else 1
             for name in QUESTIONS},
    deadlines=(300, 3000, 6000, 6000, 10_000, 10_000, 20_000, 20_000),
    uplink_megabits=dict(zip(THIN_SITES, (4, 8))))
