"""Works out from the record alone what each site held, and checks what was promised to writers."""

import json
import math
from collections import defaultdict
from dataclasses import dataclass

import logs


@dataclass(eq=False)
class Batch:
    table: str
    rows: list
    reply: dict
    acknowledged: float
    # A site waits a second for others to note a batch, so a quicker reply means that they did.
    noted: bool
    lost: float = math.inf
    loss_accepted: float = math.inf

    def __post_init__(self):
        self.newest = max((row.ts for row in self.rows), default=0) if self.table != "blocklist" else 0


class History:
    def __init__(self, record):
        self.problems = []
        self.batches = defaultdict(list)
        # For each site and snapshot ID, the batches that it is made of.
        self.snapshots = {}
        self.members = {entry["site"]: entry for entry in record if entry["event"] == "member"}
        for site in self.members:
            self._replay(site, [entry for entry in record if entry.get("site") == site])

    def _replay(self, site, entries):
        disk, copy = {}, {}
        for entry in entries:
            match entry["event"], entry.get("status"):
                case "batch", 200:
                    self._acknowledged(site, disk, entry)
                case ("batch", 400) | ("bad batch", 200):
                    self.problems.append(("bad rows", entry, "a good batch was rejected, or a bad one taken"))
                case "bad batch", 400 if "line 7" not in entry["reply"].lower():
                    self.problems.append(("bad rows", entry, "the bad line is not named"))
                case "disk copied", _:
                    copy = dict(disk)
                case "disk lost", _:
                    self._name_snapshots(site, disk, entry)
                    for key in disk.keys() - copy.keys():
                        disk[key].lost = entry["at"]
                    disk, copy = copy, {}
                case "accept", 200:
                    for batch in self.batches[site]:
                        if batch.lost < entry["sent"]:
                            batch.loss_accepted = min(batch.loss_accepted, entry["sent"])
        self._name_snapshots(site, disk, self.members[site])

    def _acknowledged(self, site, disk, entry):
        reply = json.loads(entry["reply"])
        if entry["key"] not in disk:
            table = entry["path"].rpartition("/")[2]
            batch = Batch(table, logs.parse(site, table, entry["body"]), reply, entry["at"], entry["at"] - entry["sent"] < 1)
            disk[entry["key"]] = batch
            self.batches[site].append(batch)
        first = disk[entry["key"]]
        if reply != first.reply or reply["rows"] != len(first.rows):
            self.problems.append(("stored once", entry, f"{len(first.rows)} rows were first acknowledged as {first.reply}"))

    def _name_snapshots(self, site, disk, entry):
        ordered = sorted(disk.values(), key=lambda batch: batch.reply["sequence"])
        if [batch.reply["sequence"] for batch in ordered] != list(range(1, len(ordered) + 1)):
            self.problems.append(("stored once", entry, "sequences have a gap or a repeat"))
        for count, batch in enumerate(ordered, 1):
            if self.snapshots.setdefault((site, batch.reply["snapshot"]), ordered[:count]) != ordered[:count]:
                self.problems.append(("real snapshots", entry, f"{batch.reply['snapshot']} names two contents"))

    def snapshot(self, line):
        """The batches behind a line of a manifest, or None if the site never had that snapshot."""
        batches = self.snapshots.get((line["site"], line["snapshot"]), [])
        return batches if len(batches) == line["sequence"] else None
