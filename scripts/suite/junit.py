"""The built test classes, as jobs for JUnit's console launcher."""

import atexit
import os
import re
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from shutil import rmtree
from tempfile import mkdtemp
from xml.etree import ElementTree

from costs import UNLISTED, Cost
from pool import YIELDING, Job

BUILD = Path("target").resolve()
POM = ElementTree.parse("pom.xml")

# The peers that an integration test starts are not its children, so their time is not in its measured cost.
CORES_OF_A_PACT = 2
CORES_OF_LARGER_PACTS = {"GiantIT": 3, "OperatingGuideIT": 3}

FUZZERS = "org.muster.sql.fuzz."

# These would outlast the rest of the run, so their tests are dealt to several JVMs.
SHARDS = {"JoiningIT": 3, "ManyGroupsTest": 2}

# A follower looks for a rotated file in the folders beside its own, where other tests may have logs like it.
FOLLOWERS = "org.muster.ingest."


@dataclass(frozen=True)
class TestClass:
    name: str
    module: Path

    @property
    def simple_name(self) -> str:
        return self.name.rpartition(".")[2]


def classes() -> Iterator[TestClass]:
    for sources in sorted(Path().glob("muster-*/src/test/java")):
        for source in sorted([*sources.rglob("*Test.java"), *sources.rglob("*IT.java")]):
            yield TestClass(".".join(source.relative_to(sources).with_suffix("").parts), BUILD / sources.parts[0])


def jobs(test: TestClass, costs: Mapping[str, Cost]) -> Iterator[Job]:
    """One job for each shard of the class."""
    shards = SHARDS.get(test.simple_name, 1)
    for shard in range(shards):
        name = f"{test.name}-{shard + 1}" if shards > 1 else test.name
        options: list[str] = []
        if test.name.startswith(FOLLOWERS):
            options += [f"-Djava.io.tmpdir={_own_folder()}"]
        if shards > 1:
            options += ["-Djunit.jupiter.extensions.autodetection.enabled=true"]
            options += [f"-Dshard={shard}", f"-Dshards={shards}"]
        cost = costs.get(name, UNLISTED)
        if test.name.endswith("IT"):
            program = {"MUSTER_BUILD": str(BUILD / "program")}
            cores = max(cost.cores, CORES_OF_LARGER_PACTS.get(test.simple_name, CORES_OF_A_PACT))
            yield Job(name, command([test], options), cores, cost.seconds, program)
        else:
            priority = YIELDING if test.name.startswith(FUZZERS) else ()
            yield Job(name, [*priority, *command([test], options)], max(cost.cores, 1), cost.seconds)


def command(tests: Sequence[TestClass], more_options: Sequence[str]) -> list[str]:
    """Runs classes of one module and kind in one JVM."""
    module = tests[0].module
    options = _options("test.jvm.options")
    product = BUILD / "program/muster-lab.jar"
    if not tests[0].name.endswith("IT"):
        options += _options("unit.test.jvm.options")
        product = module / "classes"
    libraries = (module / "classpath").read_text(encoding="utf-8")
    return [
        *(f"{os.environ['JAVA_HOME']}/bin/java", "-ea", *options, *more_options),
        *("-cp", f"{module / 'test-classes'}:{product}:{libraries}"),
        *("org.junit.platform.console.ConsoleLauncher", "execute", *(f"--select-class={test.name}" for test in tests)),
        *("--fail-if-no-tests", "--disable-banner", "--disable-ansi-colors", "--details-theme=ascii"),
    ]


def _own_folder() -> str:
    folder = mkdtemp(prefix="muster-test-")
    Path(folder).chmod(0o755)
    atexit.register(rmtree, folder, ignore_errors=True)
    return folder


def _options(name: str) -> list[str]:
    return POM.findtext(f"{{*}}properties/{{*}}{name}", "").split()


def counts(output: str) -> Counter[str]:
    """The launcher's closing summary, such as {"successful": 12, "failed": 0}."""
    found = Counter({word: int(count) for count, word in re.findall(r"(?m)^\[ +(\d+) tests (\w+) +\]$", output)})
    found["skipped"] -= output.count("[S] in another shard")
    return found


def failures(output: str) -> list[str]:
    """The tests that the launcher lists as failed."""
    return re.findall(r"(?m)^  JUnit Jupiter:(.+)$", output)
