"""Counts, by the peers' own word, how often a heavy run took the paths that it is meant for.

Peers have counters for only some. The JVM's flight recorder counts the rest by the names of methods,
so a rename shows as a path that was not reached. What a peer did just before it was killed is not counted.
"""

import json
import subprocess
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

DATAFLOW, ENGINE = "org.muster.protocol.dataflow.", "org.muster.engine."
COUNTED = {
    "convoys handed over": DATAFLOW + "aggregator.Carrier::handOver",
    "convoys given up on": DATAFLOW + "contributor.Convoys$Journey::silent",
    "totals": ENGINE + "memory.SlidingTotals::compute",
    "subtractions": ENGINE + "memory.Adder::subtract",
    "siftings for a HAVING": ENGINE + "run.Sifting::keep",
    "siftings for a LIMIT": ENGINE + "rows.operators.Sieve::leading",
}
ROUND = DATAFLOW + "root.Rounds::run"
CALLERS_OF_A_ROUND = {"rounds on promised seals": "startAhead", "backups' rounds": "deputize"}
METRICS = ("convoys", "convoyed_contributions", "rounds", "aggregator_failovers", "root_failovers")
REQUIRED = ("convoys", "convoys handed over", "rounds on promised seals", "backups' rounds", "aggregator_failovers",
            "segments slid out of totals", "siftings for a HAVING", "siftings for a LIMIT")


def java_options(folder):
    settings = ["settings=none", "+jdk.MethodTiming#enabled=true", "+jdk.MethodTiming#period=endChunk",
                f"+jdk.MethodTiming#filter={';'.join(COUNTED.values())}",
                "+jdk.MethodTrace#enabled=true", "+jdk.MethodTrace#stackTrace=true", f"+jdk.MethodTrace#filter={ROUND}"]
    return [f"-XX:StartFlightRecording:name=paths,{','.join(settings)}", f"-XX:FlightRecorderOptions:repository={folder}"]


def unreached(record):
    """Prints the counts, if the record has any."""
    counts = next((entry["counts"] for entry in record if entry["event"] == "paths"), None)
    if counts is None:
        return []
    print(f"Paths taken, at least: {counts}")
    return [path for path in REQUIRED if not counts.get(path)]


class Paths:
    def __init__(self, pact):
        self.pact = pact
        # By process, since a restarted peer counts from nothing.
        self.metrics = {}

    def sample(self):
        """Every peer must be running."""
        with ThreadPoolExecutor(4) as threads:
            list(threads.map(self._sample, self.pact.sites))

    def _sample(self, site):
        pid = self.pact.pid(site)
        self.metrics[pid] = self.pact.metrics(site)
        self._tool("jcmd", str(pid), "JFR.dump", "name=paths", f"filename={self.pact.folder}/{pid}.jfr")

    def counts(self):
        with ThreadPoolExecutor(4) as threads:
            return dict(sum(threads.map(self._counts, self.metrics), Counter()))

    def _counts(self, pid):
        counts = Counter({name: int(self.metrics[pid].get(name, 0)) for name in METRICS})
        printed = self._tool("jfr", "print", "--json", "--stack-depth", "8", "--events", "jdk.MethodTiming,jdk.MethodTrace",
                             f"{self.pact.folder}/{pid}.jfr")
        names = {method: name for name, method in COUNTED.items()}
        for event in json.loads(printed)["recording"]["events"]:
            values = event["values"]
            if event["type"] == "jdk.MethodTiming":
                name = names[f"{values['method']['type']['name'].replace('/', '.')}::{values['method']['name']}"]
                counts[name] = max(counts[name], values["invocations"])
            else:
                callers = {frame["method"]["name"] for frame in values["stackTrace"]["frames"]}
                counts.update(name for name, caller in CALLERS_OF_A_ROUND.items() if caller in callers)
        # Totals that do not slide subtract one segment at most.
        counts["segments slid out of totals"] = counts.pop("subtractions", 0) - counts["totals"]
        return counts

    def _tool(self, name, *arguments):
        java = Path(next(iter(self.pact.sites.values()))["command"][0])
        return subprocess.run([java.with_name(name), *arguments], check=True, capture_output=True, text=True).stdout
