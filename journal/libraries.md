# Which libraries, and why no existing engine or DHT

## The problem

The rule was to write only the overlay and the dataflow, and to take everything else from good
libraries. First we had to be sure that those two could not be taken as well.

## Distributed engines

From the project's survey and its trial of rivals, made before this code. We did not repeat the trial
of Trino; `bench/compare postgres` repeats the other.

| engine | why not |
| --- | --- |
| Trino | One coordinator, which the pact forbids. The flagship took 24 s at 3,000 small sites; one site down fails it, and one stalled hangs it |
| PostgreSQL with postgres_fdw | The same, at 6.3 s; and the coordinator sees every site's rows |
| ClickHouse, Elasticsearch across clusters | They can skip a missing node, but one node coordinates, and neither ties an answer to snapshots |
| Spark, Flink | A driver, and recovery by running a task again elsewhere. A site's logs have no elsewhere |

## Hash tables

| library | why not |
| --- | --- |
| FreePastry, TomP2P, mldht | Dormant since 2020 or 2021 |
| jvm-libp2p, Nabu | Active, but built to find content, over log N hops. No merging on the way |
| ScaleCube | Membership by liveness. Coverage needs a roster in which the dead stay |

None can run under a seeded simulator, either. The overlay that we wrote is about 1,500 lines.

## What is used

| for | library | note |
| --- | --- | --- |
| storing logs, running stages | DuckDB 1.5.6 | [site-store.md](site-store.md), [engine.md](engine.md) |
| parsing SQL | DuckDB's copy of PostgreSQL's grammar | **not Calcite**, as first planned: [sql-front-end.md](sql-front-end.md) |
| batches of rows | our own packing | **not Arrow**, as first planned: [engine.md](engine.md), [merging-and-packing.md](merging-and-packing.md) |
| regular expressions | RE2/J | DuckDB's own RE2 cannot be interrupted: [bugs/like-never-ended.md](bugs/like-never-ended.md) |
| links, HTTP | Netty, BoringSSL | [links.md](links.md) |
| messages | Protocol Buffers | |
| signatures, hashes | Corretto's provider, with Bouncy Castle where it has no native code | [roster.md](roster.md) |
| CSV, JSON, TOML, compression | FastCSV, Jackson, Commons Compress | |
| MMDB files | MaxMind's reader | [attached-lists.md](attached-lists.md) |
| commands, the shell | picocli, JLine | |

## Wrong guesses

We expected to write only two parts ourselves. The binder of SQL, the packing of rows and the simplest
aggregates ended up hand-written too, for reasons that their entries give. Arrow was dropped on reasoning, not measured. That is a good
deal of code to own, and it is why a fuzzer holds them against PostgreSQL.
