"""Runs the simulations side by side in one JVM, which then compiles the protocol once for all of them."""

import math
from collections.abc import Sequence

import junit
from pool import YIELDING, Job

# These drive the real engine, which has threads and memory of its own.
APART = ("CostMeterTest", "RealRowsTest")

# These have single tests of several minutes, so they start first.
LONGEST = ("ScenariosTest", "RestartsTest", "DeliberateBugsTest", "SlowestSiteTest", "SurgeTest", "FrameBudgetsTest")

PARALLEL = "-Djunit.jupiter.execution.parallel"


def includes(test: junit.TestClass) -> bool:
    return test.name.startswith("org.muster.lab.simulation.") and test.simple_name not in APART


def job(tests: Sequence[junit.TestClass], threads: int) -> Job:
    options = [
        f"-Xmx{2 + threads}g",
        *("-XX:+UseParallelGC", f"-XX:ParallelGCThreads={threads}", "-XX:NewRatio=1"),
        *("-XX:+UseTransparentHugePages", "-XX:+UseCompactObjectHeaders"),
        # The profile is flat, so deep inlining costs the compiler more than it saves.
        *("-XX:MaxInlineLevel=6", "-XX:FreqInlineSize=100", "-XX:InlineSmallCode=1000"),
        f"{PARALLEL}.mode.default=concurrent",
        f"{PARALLEL}.config.executor-service=worker_thread_pool",
        f"{PARALLEL}.config.fixed.parallelism={threads}",
        f"{PARALLEL}.config.fixed.max-pool-size=256",
    ]
    ordered = sorted(tests, key=lambda test: (*LONGEST, test.simple_name).index(test.simple_name))
    return Job("simulations", [*YIELDING, *junit.command(ordered, options)], threads, math.inf)
