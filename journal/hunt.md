# The hunt: everyday questions, and a check of rows that works at full size

## The problem

The benchmark had six shapes of question, and the dataflow had been fitted to them. At 3,000 sites its median was 1.7 s on those, and 11 to 13 s on 15 other everyday shapes.

The same run checked no rows, and printed "wrong 0 of 0". Its reference was Java code for each shape, on the client's machine, and it had to regenerate over a billion rows for each answer.

All runs below had four cores of a machine that was shared with other work. Each is one run.

## The questions

There are 86 shapes in 181 spellings. They are SQL files with blanks, and not Java code, so that a reader sees the SQL and anyone's file of questions is a load too.
Classes and spellings are dealt like cards, so 20 questions already have the right shares.

Some shapes differ from the questions that they stand for, because two-way logs have tens of thousands of ports. A grouping by port has a LIMIT or a list of ports. Without
either, "sources for each port" and "the three biggest flows of each port" were declined by the default policy, even at a fiftieth of the full size. Rankings whose ties can run to millions of rows have a second key.

## The check

| option | why not |
| --- | --- |
| more Java, for each shape | 86 of them would be thousands of lines, and still on one machine |
| the question's own SQL, on pooled rows | it needs all the rows in one database. It is the test of the recipes instead |
| Muster's plan, run again | it would repeat a planner's mistake, and new rewrites are the likeliest source of wrong rows |
| **a hand-written MapReduce recipe for each shape, in plain DuckDB** | chosen. It cannot check a question for which nobody has written one |

Only the last was built. Each machine regenerates some sites' logs once, masked as those sites show them, with each row's batch beside it. Any snapshot is then a filter.
The reference shares the generator and the `Pseudonyms` class with the peers, and DuckDB with their general engine. PostgreSQL checks each recipe, so a fault in DuckDB would have to spare small data to go unseen.

**Ties.** The reference keeps every row that ties with the last one under a LIMIT. Each place in the answer must hold an unused row of the right rank.

What it has been seen to do:

| trial | result |
| --- | --- |
| every recipe against PostgreSQL's rows for every spelling, ten draws each | all agree |
| a value off by one; a missing, repeated or misplaced row; a row from beyond the tie | each is caught, in `RecipesTest` |
| four loopback machines with 20 sites. One machine's peers were built to add one byte to a hundredth of their new flows | 8 of 40 answers were called wrong, one for a single byte in 71 million. Before the change, none of 240 was |
| one machine's part of the full size: 24 sites, one flooded, 35 minutes, DuckDB held to 2 GB | 67 s to load, into 1.3 GB of disk. All 86 recipes then took 57 s, and the slowest 10.5 s |
| 125 workers over HTTP in one process, for 3,000 tiny sites | seven recipes cost each worker at most 0.9 CPU seconds |

From the last two I expect 125 machines of 8 cores to load in under a minute, and then to check about one answer a second or two. That is an extrapolation: neither trial had a real network.

**A wrong guess.** I expected regenerating the rows to be the cost of loading. Most of it was DuckDB's writing them, and waiting for the largest site. Dealing batches to the threads, instead of sites,
took four sites from 15.0 to 9.4 s. Turning compression off gave 6.8 s, but needed five times the disk, so it stays on.

## What the first dataflow made of it

At f71a2cf, 12 full-size sites, three of them flooded. [Each shape alone](../bench/results/hunt-alone-12.txt), all 173 answers were right. No site declined. These are the means for one question, over all 12 sites:

| class | CPU s | MB |
| --- | --- | --- |
| `lookup` | 1.0 | 0.1 |
| `breakdown` | 2.4 | 5.2 |
| `ranking` | 4.4 | 14.8 |
| `flagship` | 5.0 | 13.8 |
| `two_steps` | 9.3 | 77.8 |
| `heavy` | 9.7 | 29.2 |
| in the hunt's shares | 4.1 | 16.5 |

That is 0.34 s for each site, where a third of a core at 7 questions a second gives 0.048. The figure includes upkeep and the cold compilers, and the floods are over a third of this pact's flows. Still, **under the load
it collapsed**: 274 of the first 280 questions missed, 66 of the 70 look-ups among them.

The causes below are read from the SQL and the bytes, and not from profiles.

| cause | shapes (CPU s, MB) |
| --- | --- |
| A scalar subquery or a join with a small side sends raw flows. These five are 46% of the load's bytes | `flow_at_the_latest_time` (19, 232, **422**), `outlying_flows` (12, 141, **422**), `listed_flows_over_an_hour` (33, 245, **422**), `flows_of_the_top_talker` (23, 209), `latest_flows_from_listed_sources` (15, 185) |
| Every group is sent for a top N | `top_conversations_over_an_hour` (35, 92, **422**), `top_conversations` (14, 70), `hosts_ports_and_sites_per_source` (10, 46), `ports_by_their_sources` (8, 44), `what_the_leaders_did` (9, 43) |
| Every source is sent for a count of sites | `new_and_widespread` (11, 40), `flagship_over_an_hour` (10, 23), `flagship` (6, 13) |
| A distinct count under ROLLUP | `by_kind_and_region` (16, 50) |
| Work at the site, with almost nothing sent | `flows_soon_after_a_denial` (13), `top_sources_of_each_site` (5), and the look-ups `first_sightings_in_a_network` and `indicator_hits` (3 each) |

**Budgets.** An hour of the steady phase is 126 questions for each analyst. One site asked 126 of a six-site pact, and none was declined (b00a5cf4). In four longer runs without `heavy` and `two_steps`, a site's first refusal came after
277 to 412 questions (6a1ee2ab); the declines that I looked at were by `disclosed_rows`. So a small pact, whose analysts share sites, runs out in a long surge.

**Memory.** By the end of the shapes the mean peer had 1,454 MB resident, and the largest had reached 1,925 MB. A machine with 4 GiB for each core has 1,365 MiB for each site.
