# Giants keep their rows, and are probed

## The problem

A site under a flood of a million spoofed sources sends 730 to 870 kB for the hunt's mean question. At seven questions a second, a link of 20 Mbit/s has 357 kB for each.
The goal was a steady phase that holds with such a site, and has it in 99% of the answers. **That goal is missed.** The pact now answers nearly everything, but slowly.

| kB of the mean question, by `bench/site flooded 900` | |
| --- | --- |
| the flagship and its relatives | 415 |
| other rankings of sources | 300 |
| distinct counts of sources, which need every one | 77 |
| other joins and groupings on sources | 75 |

## The options

| option | | |
| --- | --- | --- |
| Reducers list the keys that are at k − m other sites, and the m giants reply from the same snapshot | A second signed release, a second round, and lists that each late seal voids. It helps only tests of spread. In the corner k is 1 to 3, where the list is most of the pact's keys | argued, not built |
| A giant waits, and contributes once, after a trial round without it | The root, the aggregator and the audit log all change, and rankings still need the analysis below | argued, not built |
| Today's hints, taken more eagerly | They cannot bound a count of sites, or a test against any site's blocklist. Of 9 flagships at 72 sites, 4 were proved | measured |
| **A new hint, in which only giants keep rows** | No role changes. The policy, the audit log, replays and failures between the passes work as for [any hint](hint-then-prove.md). Every other site sends its rows twice | chosen |

`Halves` turns a ranking's input into two trees. One is computed by the pact from the rows that are sent, with each floor on sites lowered by the number of giants. The other is computed
by each giant from the rows that it keeps, without the tests across sites. A key's true value is at most the sum. The candidates are exact, and the proof needs only the best other key of each tree.

| a giant keeps | for | without it |
| --- | --- | --- |
| all its rows | ranks by the number of sites, to which it adds at most 1 | |
| sources that it has seen once | other counts by source, to which it then adds at most 1 | `new_sources` and `ports_per_source` failed 3 proofs of 3 |
| flows of one packet | sums | the flagship against any blocklist failed 2 of 3, because of the giant's unlisted downloads; with it, 1 of 7 |

Askers learn of a giant from the roster. Manifests would tell a site only after it had asked, and most sites ask seldom. A pact without one plans as before.

## What each step gave

The engines of the corner's 72 sites ran in one process, without a network or ingest. These are 200 questions of one seed, in one run each, on a busy machine.

| for the mean question | flooded site: kB, ms | largest site: kB, ms | passes |
| --- | --- | --- | --- |
| no giant | 732, 20 | 135, 12 | 1.03 |
| a giant | 343, 39 | 210, 18 | 1.38 |

Of those 343 kB, 79 were rankings by a sum for which thresholds failed, and a second copy of a ranking. Both are now probed, and then sent about 1 kB of the mean. So about 265 kB are left, which is worked out.

- **More candidates.** With 2N + 60, 10 of 29 proofs failed. With 2N + 420, and over a thousand for ranks by sites, 3 did.
- **`min(ts) >= T` as one bit**, for all sites: the largest site's two passes of that question fell from 1,135 to 891 kB.
- **Testing the hint on the dictionary**, in the order of its codes: the flooded site's flagship went from 145 to 121 ms. That is one run each, and a later run gave 136.

## The corner, with `--thin-victim`

One run each, with 60 answers checked and none wrong. **The build without giants was not run**; its link allows under 3.5 answers a second with the victim in them.

| steady phase | missed of 560 | victim in | p50, p99 | CPU ms an answer: median, largest, flooded |
| --- | --- | --- | --- | --- |
| the hints alone | 79 | 413 of 481 | 6.6 s, 20 s | 31, 42, 82 |
| and large contributions go last on the link; also the dictionary, and other work on the engine | 3 | 509 of 557 | 4.3 s, 18.9 s | 28, 39, 65 |

In the first run the link's queue stood at the deadline, and both passes of a hinted question waited in it. In the second, rankings of new sources still took 18 s, though their proofs
hold without ingest. We took that for new leaders that arrive between the passes. So a site now reads one snapshot for all of a question's passes (`Query.series`), which its copy in memory has allowed since it keeps 16 versions.

## What failed, and what is left

- Keeping the *networks* that were seen once cost the giant 300 ms a pass, and failed half its proofs. `scans_from_a_subnet` sends everything.
- A wider second scout made five passes of a failure, and saved one question of seven. A probe gets no second try.
- **A tenth of the questions still need every source**, and take about two thirds of the link. Each is a second on it, so a p99 of 5 s needs their keys to be sent once for several questions.
- A giant costs the other sites a third more passes, and itself twice the processor time. Hints also use an estimated 60% of an analyst's hourly disclosure budget at the steady rate.
- **No test holds the order on the link.** The simulator's histograms were as quick without it, so that check was removed. The corner has not run since the passes share a snapshot.
- Of 13 bugs planted for `GiantsTest`, ten were caught, by one or another of its versions. Not caught were sums that can be negative, an anti join against too many rows, and a count that is compared with other than 0. Each of those now has a test of three sites, which tries every subset of the scout's findings as the hint, and fails with its bug planted.
  The first try for the sums passed with the bug: thresholds take a plain ranking by a sum, so the question needs a HAVING to be probed.
- Nothing here has run at 3,000 sites. There the flagship keeps its thresholds, which were counted to hold.

## An independent tester

Reading the bounds found no hole. `GiantsTest` got a second set of questions, with unions, outer joins at home, NULL keys, negative sums and negated tests. None of its passes differed from PostgreSQL.

Three pacts of five real peers had two sites with 90,000 random sources each, on links declared as 10 Mbit/s. Sites took batches throughout, and were killed, paused and slowed. In one run a clock was ten minutes ahead.
All 1,167 answers matched the tester's own record, and held every acknowledged batch of their covered sites.

**Those runs did not show a probe.** The two sites marked themselves as giants, but `EXPLAIN` spared them in none of twelve rankings, just before the faults. The asker had up to 200,000 sources.
The likely cause is that an asker prices a giant's rows as ten times the rows that it estimates from its own logs, so a pact of small sites finds a second pass too dear. That was not confirmed.

## Probes under real faults

A second independent tester wrote [`checks/giants`](../checks/README.md#probed-giants). Its askers have 30,000 flows each, and no site masks its hosts. Both flooded sites marked themselves within
two seconds of 21 questions that need every source, and `EXPLAIN` then spared them in eight of nine rankings. So a pact of small sites can probe, and why the earlier one did not is still unknown.

`EXPLAIN` shows only what would be tried. So the check counts an answer as probed only if the audit logs show an earlier pass, and each covered giant released under a tenth of its sources in the last.

| commit, seed | answers, all exact | from probed giants | of those, lacking a site | lost a giant between the passes | lost another site |
| --- | --- | --- | --- | --- | --- |
| 71595edc, 1 | 295 | 157 | 57 | 13 | 7 |
| 4c8f08b5, 2 | 302 | 186 | 74 | 17 | 12 |

The first attempt gave up waiting for the probes, which had begun. It looked for the giants' names in alphabetical order, and `EXPLAIN` has them in the roster's.

## Probes under real faults

In the pact of `GiantIT`, three real peers, the giant and another site were each killed four times and paused four times, amid four rankings. All 64 answers had the rows that the same sites gave before there was a giant.
The giant was in 36 of them, and its answering pass sent 73 to 130 kB where it had sent 2.1 MB, so it was probed. The logs that were ranked did not change meanwhile. `GiantIT` keeps one of those crashes.
