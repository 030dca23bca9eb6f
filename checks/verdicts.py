"""Records a run in a temporary folder, and judges the record on all cores."""

import gc
import json
import multiprocessing
import os
import shutil
import sys
import tempfile
from argparse import ArgumentParser, Namespace
from collections import Counter
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

from judge import Judge

Entry = dict[str, Any]

WHOLE_PACT = {"min_coverage": 1, "deadline_ms": 20_000}

# The forked workers inherit it, which is far cheaper than sending it to them.
_judge: Judge


def read(path: Path) -> list[Entry]:
    # A collection would touch every row, and so copy the workers' shared pages.
    gc.disable()
    with path.open() as lines:
        return [json.loads(line) for line in lines]


def covered(entry: Entry) -> set[str]:
    if entry["status"] != 200:
        return set()
    return {line["site"] for line in json.loads(entry["reply"])["manifest"]["covered"]}


def _problems_at(index: int) -> list[tuple[str, int, str]]:
    return [(promise, index, message) for promise, _, message in _judge.problems(_judge.record[index])]


def promises_held(judge: Judge) -> bool:
    """Prints the tallies of the calls, and the first breaches."""
    global _judge
    _judge = judge
    record = judge.record
    with multiprocessing.get_context("fork").Pool(min(8, len(os.sched_getaffinity(0)))) as workers:
        problems = [problem for found in workers.map(_problems_at, range(len(record)), 50) for problem in found]
    places, denied, left_out = judge.left_out(record)
    problems += [(promise, record.index(entry), text) for promise, entry, text in judge.history.problems + left_out]
    for event in ("batch", "bad batch", "query", "fetch"):
        if statuses := Counter(entry["status"] for entry in record if entry["event"] == event):
            print(f"{event}, by status: {dict(statuses)}")
    print(f"Healthy sites left out of answers: {denied} of {places}.")
    for promise, index, text in problems[:40]:
        entry = record[index]
        print(f"BROKEN {promise}: line {index + 1}, {entry['event']} at {entry.get('site')}: {text[:1000]}")
    print(f"Broken promises: {dict(Counter(problem[0] for problem in problems)) or 'none'}.")
    return not problems


def all_reached(counts: Mapping[str, int]) -> bool:
    """A run proves nothing about a case that did not occur in it."""
    for case, count in counts.items():
        print(f"{count or 'NOT REACHED:'} {case}")
    return all(counts.values())


def main(parser: ArgumentParser, record_run: Callable[[Path, Namespace], None], check: Callable[[Path], bool]) -> None:
    """`record_run` must leave a record.jsonl in the folder that it is given. A run that fails keeps its files."""
    add = parser.add_argument
    add("--seed", type=int, default=1, help="picks the data, the questions and the faults; not the timing")
    add("--record", type=Path, help="only check this record, of an earlier run")
    # Keeps the evidence. It is off because the files are large. Turn it on to study a run. The gain was not measured.
    # See journal/outside-check.md.
    add("--keep", action="store_true", help="keep the record and the pact's files, also after a pass")
    options = parser.parse_args()
    if options.record:
        sys.exit(0 if check(options.record) else 1)
    folder = Path(tempfile.mkdtemp(prefix="muster-check-"))
    print(f"Seed {options.seed}, in {folder}", flush=True)
    record_run(folder, options)
    if not check(folder / "record.jsonl"):
        sys.exit(1)
    if not options.keep:
        shutil.rmtree(folder)
