# Rejecting rows that no log could have produced

## The problem

`count(DISTINCT site)` travels as a row of an address and the number 1, and aggregators add those up. They checked
a contribution's signature, and not its values. In an outside test, one member sent -1000 for an address that all
33 sites had seen, and it vanished from 32 answers of 32. Sending 33 made an address look widespread.

## What we chose

**The aggregator derives bounds from the plan** (`ContributionBounds`), by abstract interpretation of stage 0. It
starts from what a store accepts, and follows each column's range, its possible texts, whether it can be NULL, and
which columns are a key. `site` has one value at a site, so a group's count of sites is 1; `bytes` is never negative,
so neither is its sum. An operator that it does not know may give any value.

The planner could have written the bounds into the plan instead. We did not build that: each of its rewrites would
have to keep them true, and an asker could have honest sites named as failed by stating false ones.

**Pages are checked while the merge reads them** (`Screening`), on the assumption that all sites are honest. If one
is not, the merge is done again without it. A liar thus costs its aggregator a second merge. Keys that arrive in
strictly ascending order are unique, so only an unsorted batch needs a second reading, with hashes.

A value must also be in its canonical form. Otherwise a site could count itself twice, with an IPv4 address whose
unused high bits differ. And a few packed bytes can stand for thousands of rows, so the unpacked size is limited too.

Bounds that are too tight would be worse than none, because they would drop honest sites. So every test of SQL or
of the engine, the fuzzed questions included, also asserts that nobody was rejected.

## An asker's claims are not evidence

The plan fuzzer found that the aggregator did trust one thing that the asker wrote: a column's `nullable`. A plan that sent NULLs in
a column declared without them had every honest site rejected. Looking for more of the kind found two: a text falsely declared as
`digits`, and an exchange whose type rounds different keys to one value. Each has a test in `ScreeningTest` that failed before the change.

| option | why not, or why |
| --- | --- |
| `PlanChecker` proves each claim | It would need all of the planner's reasoning about NULLs, and the two would have to agree in every release. Not built |
| A site checks its rows against the claims, and fails the query | A lone site would still be missing as `failed`, and that would tell the asker something about its logs. Not built |
| **The aggregator uses only what it derives** | Chosen. NULLs and digits come from the bounds alone, and equal keys count against a site only if the key is sent in the type in which it was computed |

The price is that a liar can now send a NULL for an operator that the bounds do not follow, such as `subnet`. It could already send any other value there.

## What it costs

`ExchangeBenchmark` merges one cell of 47 full-size sites, with and without the checks in turn. These are
milliseconds of CPU, as the median of 41 rounds, in each of three runs on a busy machine. The merged bundles had the
same size. The last column is the check of the plan's types and version, summed over the 47 sites.

| question | rows | unchecked | checked | checking the plan |
| --- | --- | --- | --- | --- |
| flagship | 1.5 million | 80.5, 78.7, 76.5 | 84.3, 82.1, 81.1 | 2.7, 3.1, 3.0 |
| flagship on any blocklist | 2.3 million | 134.7, 132.6, 129.7 | 144.5, 142.4, 140.9 | 3.8, 4.2, 4.0 |
| top talkers | 0.9 million | 63.5, 63.1, 61.3 | 65.9, 65.5, 64.5 | 1.9, 2.1, 2.0 |
| hot join | 235 | 0.5, 0.6, 0.6 | 1.3, 1.4, 1.4 | 5.4, 6.1, 5.8 |

Together they add 4 to 15 ms to a question. An answer in `deep`, which has 48 such sites, has cost about 800 ms, so
that suggests 0.5 to 2%. This is an estimate: `deep` itself was not run with and without the checks.

Without the checks, the four tests of `LyingSiteIT` fail. An address that four sites saw is counted -996 times, and
a count of 2^63 - 1 fails the whole question.

## What remains

- A site can invent logs. It can add any amount to a sum or a count, and lower a `min` within the column's range.
- Where honest values can be negative, as in `sum(bytes - packets)`, a liar's can be too. So can the value of an
  operator whose range is not followed, such as `extract`.
- A liar can still fail some questions with rows that a log could hold: a sum of `integer` values near the limit of
  `bigint`, or so many groups that the merge passes 48 MB.
- A range is checked, and a relation between columns is not: a row's `min` may exceed its `max`.
- An aggregator or reducer that lies about what it has merged is not caught.
