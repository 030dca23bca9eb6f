"""Runs commands side by side, longest first, within the machine's cores."""

import os
import signal
import subprocess
import time
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

CORES = len(os.sched_getaffinity(0))

# For a job that does not go by real time. It must rank below a peer's engine, which is at 10.
YIELDING = ("nice", "-n", "19")


@dataclass(frozen=True)
class Job:
    name: str
    command: Sequence[str]
    cores: float
    expected_seconds: float
    environment: Mapping[str, str] = field(default_factory=dict)


@dataclass(frozen=True)
class Result:
    job: Job
    exit_code: int
    seconds: float
    cpu_seconds: float
    log: Path


def run(jobs: Sequence[Job], logs: Path) -> Iterator[Result]:
    """Yields each result as its job ends. A job that wants more cores than there are runs alone."""
    waiting = sorted(jobs, key=lambda job: job.expected_seconds)
    running: dict[int, tuple[Job, subprocess.Popen[bytes], float]] = {}
    try:
        while waiting or running:
            taken = sum(job.cores for job, _, _ in running.values())
            if waiting and (not running or taken + waiting[-1].cores <= CORES):
                job = waiting.pop()
                process = _start(job, logs / f"{job.name}.log")
                running[process.pid] = (job, process, time.monotonic())
                continue
            pid, status, usage = os.wait4(-1, 0)
            job, process, started = running.pop(pid)
            process.returncode = os.waitstatus_to_exitcode(status)
            seconds = time.monotonic() - started
            yield Result(job, process.returncode, seconds, usage.ru_utime + usage.ru_stime, logs / f"{job.name}.log")
    finally:
        for _, process, _ in running.values():
            process.send_signal(signal.SIGTERM)


def _start(job: Job, log: Path) -> subprocess.Popen[bytes]:
    with log.open("wb") as output:
        return subprocess.Popen(
            job.command,
            env={**os.environ, **job.environment},
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=subprocess.STDOUT,
        )
