"""Runs the test classes of all modules in one pool of JVMs. ./test builds them first."""

import argparse
import math
import sys
import time
from collections import Counter
from collections.abc import Sequence
from fnmatch import fnmatchcase

import costs
import junit
import pool
import simulations

STATIC_CHECKS = ("check-java", "check-scripts")

# Of the cores. With this many, the simulations end well before the rest of a whole run.
SIMULATIONS_SHARE = 3 / 8


def main() -> int:
    parser = argparse.ArgumentParser(prog="./test", description=__doc__)
    choice = parser.add_mutually_exclusive_group()
    choice.add_argument("classes", nargs="*", default=[], help="only these, such as ChoiceTest or '*IT'")
    choice.add_argument("--module", help="only the tests of this module's package, in whichever module they are")
    choice.add_argument("--record-costs", action="store_true", help="rewrite costs.csv from this run")
    arguments = parser.parse_args()

    tests = list(junit.classes())
    patterns = [f"org.muster.{arguments.module}.*"] if arguments.module else [f"*.{name}" for name in arguments.classes]
    for pattern in patterns:
        if not any(fnmatchcase(test.name, pattern) for test in tests):
            parser.error(f"no test class matches {pattern}")
    if patterns:
        tests = [test for test in tests if any(fnmatchcase(test.name, pattern) for pattern in patterns)]

    known = costs.read()
    jobs = [job for test in tests if not simulations.includes(test) for job in junit.jobs(test, known)]
    if not patterns:
        for name in STATIC_CHECKS:
            jobs.append(pool.Job(name, [*pool.YIELDING, f"scripts/{name}"], *known.get(name, costs.UNLISTED)))
    if simulated := list(filter(simulations.includes, tests)):
        others = math.ceil(sum(job.cores for job in jobs))
        jobs.append(simulations.job(simulated, max(math.ceil(SIMULATIONS_SHARE * pool.CORES), pool.CORES - others)))

    results = run(jobs)
    if arguments.record_costs:
        costs.record(results)
    return int(any(result.exit_code for result in results))


def run(jobs: Sequence[pool.Job]) -> list[pool.Result]:
    logs = junit.BUILD / "test-logs"
    logs.mkdir(exist_ok=True)
    started = time.monotonic()
    results: list[pool.Result] = []
    tests: Counter[str] = Counter()
    for result in pool.run(jobs, logs):
        results.append(result)
        output = result.log.read_text(encoding="utf-8", errors="replace")
        tests += junit.counts(output)
        verdict = "FAILED" if result.exit_code else "ok"
        print(f"{len(results):3}/{len(jobs)} {result.seconds:4.0f} s  {verdict}  {result.job.name}", flush=True)
        if result.exit_code:
            print(output, flush=True)

    print(f"\nThat took {time.monotonic() - started:.0f} s, and the logs are in {logs}. The slowest:")
    for result in sorted(results, key=lambda result: -result.seconds)[:10]:
        print(f"{result.seconds:6.0f} s, {result.cpu_seconds:5.0f} s of CPU  {result.job.name}")
    for result in results:
        if result.exit_code:
            print(f"FAILED with exit code {result.exit_code}: {result.job.name}")
            for test in junit.failures(result.log.read_text(encoding="utf-8", errors="replace")):
                print(f"  {test}")
    print(f"{tests['successful']} passed, {tests['failed']} failed, {tests['skipped'] + tests['aborted']} skipped")
    return results


sys.exit(main())
