"""The built test classes, as jobs for JUnit's console launcher."""

import atexit
import os
import re
from collections import Counter
from collections.abc import Iterator, Mapping
from pathlib import Path
from shutil import rmtree
from tempfile import mkdtemp
from xml.etree import ElementTree

from costs import UNLISTED, Cost
from pool import Job

BUILD = Path("target").resolve()
POM = ElementTree.parse("pom.xml")

# The peers that an integration test starts are not its children, so their time is not in its measured cost.
CORES_OF_A_PACT = 2

# These would outlast the rest of the run, so their tests are dealt to several JVMs.
SHARDS = {
    "DeliberateBugsTest": 3,
    "JoiningIT": 3,
    "LostAggregatorTest": 3,
    "ManyGroupsTest": 2,
    "ScenariosTest": 3,
    "SurgeTest": 4,
}

# In a short simulation the optimising compiler costs more than it saves. The clock is virtual, so no outcome changes.
SIMULATIONS = "org.muster.lab.simulation."
LONG_SIMULATIONS = ("ScenariosTest",)

# A follower looks for a rotated file in the folders beside its own, where other tests may have logs like it.
FOLLOWERS = "org.muster.ingest."


def jobs(costs: Mapping[str, Cost]) -> Iterator[Job]:
    for sources in sorted(Path().glob("muster-*/src/test/java")):
        for source in sorted([*sources.rglob("*Test.java"), *sources.rglob("*IT.java")]):
            test_class = ".".join(source.relative_to(sources).with_suffix("").parts)
            shards = SHARDS.get(source.stem, 1)
            for shard in range(shards):
                name = f"{test_class}-{shard + 1}" if shards > 1 else test_class
                command = _command(test_class, BUILD / sources.parts[0], shard, shards)
                cost = costs.get(name, UNLISTED)
                if test_class.endswith("IT"):
                    program = {"MUSTER_BUILD": str(BUILD / "program")}
                    yield Job(name, command, max(cost.cores, CORES_OF_A_PACT), cost.seconds, program)
                else:
                    yield Job(name, command, max(cost.cores, 1), cost.seconds)


def _command(test_class: str, module: Path, shard: int, shards: int) -> list[str]:
    options = _options("test.jvm.options")
    product = BUILD / "program/muster-lab.jar"
    if not test_class.endswith("IT"):
        options += _options("unit.test.jvm.options")
        product = module / "classes"
    if test_class.startswith(SIMULATIONS) and not test_class.endswith(LONG_SIMULATIONS):
        options += ["-XX:TieredStopAtLevel=1", "-XX:ReservedCodeCacheSize=240m"]
    if test_class.startswith(FOLLOWERS):
        options += [f"-Djava.io.tmpdir={_own_folder()}"]
    if shards > 1:
        options += ["-Djunit.jupiter.extensions.autodetection.enabled=true", f"-Dshard={shard}", f"-Dshards={shards}"]
    libraries = (module / "classpath").read_text(encoding="utf-8")
    return [
        # Where tests compete for a core, those that go by real time come first.
        *(["nice"] if test_class.startswith(SIMULATIONS) else []),
        *(f"{os.environ['JAVA_HOME']}/bin/java", "-ea", *options),
        *("-cp", f"{module / 'test-classes'}:{product}:{libraries}"),
        *("org.junit.platform.console.ConsoleLauncher", "execute", f"--select-class={test_class}"),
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
