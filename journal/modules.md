# Twelve modules, and a release without test machinery

## The problem

Muster was one Maven module and one jar. A review counted 13,000 of its 67,000 lines as test machinery: the simulator,
synthetic logs, link emulation, test pacts, benchmarks and fault drills. All of it shipped, so a hospital installed code that
kills processes and edits firewall rules. Worse, a peer's configuration could have a `[synthetic]` section, which made a real site
sign invented logs, and every peer warmed up on the benchmark's questions. An ArchUnit test held the layers in order, but the order was
wrong: the command line sat on top of the test code.

## What was built

There are now twelve modules, and each uses only those before it: `core`, `store`, `testkit`, `runtime`, `protocol`, `sql`, `engine`,
`client`, `ingest`, `peer`, `cli` and `lab`. The compiler enforces that order. `testkit` and `lab` are never released.
They are two because the tests of low modules need synthetic logs and a simulated network, while the lab needs the whole peer.

- **`PeerHooks` replaced the `[synthetic]` and `[emulation]` sections.** The released program passes no hooks, and no setting can change that.
  The lab has its own entry point, whose hooks read a separate file beside each site's configuration.
- **The warm-up reads `rehearsal.sql`**, a few questions of its own, and uses no benchmark code.
- **A test that needs a higher module lives there, and keeps its package.** So the tests that run SQL through the engine are in `muster-engine`,
  in `org.muster.sql`, and every test that starts a pact of real processes is in `muster-lab`. They keep their access to package-private code.
  The cost is that `./test --module sql` does not run every test of the planner.

No other layout was built, so this one was not compared with another.

## What the tests found

`ReleaseIT` unpacks the real archive, and looks for classes of the lab or the test kit in every jar. On its first run it caught the test kit in the release,
where a stale dependency of `muster-peer` had put it.

The move also broke things that only a full run or a script could show. The recorded plan versions were left in a folder of no module, one test lacked
PostgreSQL's driver, and `checks/run` recognised older peers by a command line that had changed.

## Evidence that behaviour did not change

These runs gave identical output before (6b2b7e8) and after (9d06441) the modules and the renames that followed them.

| `./muster simulate` | trace |
| --- | --- |
| `--seeds 40` | |
| `mixed --seed 1` | a43a73e6f71c001b |
| `mixed --seed 2` | 677b14dc228948dc |
| `mixed --seed 3` | 70bc44acf2c04ed5 |
| `attack --sites 100 --seconds 10` | 86b56b9d98034a42 |

A second set of renames, for roll calls, repair and handshakes, gave the same four traces. Equal traces cover only the scenarios that were run:
`fan-in-collapse` was not among them, and after 9d06441 its test did not finish.

## Shortening the test run

The planted bugs and the simulator's scenarios now run four at a time, which is safe because their clock is virtual. On four cores of a shared machine,
`DeliberateBugsTest` took 174 s that way and 217 s one at a time. That is one run of each, so the gain is uncertain. Modules were not made to run
side by side, because several have tests that depend on real time. Most of the run is spent in tests that start real processes.
