# Logs that can be rebuilt, so that answers can be checked

**The problem.** A benchmark that does not check its answers rewards dropping rows. At full size one
flagship question reads 1.3 billion flows at 3,000 sites, on machines that share no files. A checker
must know exactly what each snapshot in a manifest held, while every site keeps ingesting.

**Options.** Only the last was built; the others were ruled out on paper.

| | why not |
| --- | --- |
| Copy the sites' logs to the checker | some 70 GB for 30 minutes of history, through one machine's link |
| Ask each site for its own partial result | the engine would be checking itself |
| A seeded generator that runs from the start | a window late in the run costs all that came before it |
| **Every row a hash of (seed, site, table, row number)** | chosen |

A site's batches follow a fixed plan (`synthetic.Batch`), so a sequence number alone names their
content. The feeder commits its place with each batch, and carries on from there after a crash.
`FeederTest` shows that the feeder and the CSV that the chaos run sends give the same snapshot ID.

**Sources.** Rows pick evenly among a site's slots, and a slot changes its source every 15 minutes.
That needs no table, and a longer window sees more sources. Our estimate of 10,800 slots gave 19,406
distinct sources at the median site, and the test of the target's 20,000 failed; it is now 11,140.
Scanners' reach falls off as 1/rank, so that many sit just above and below "more than 40 sites", where a
site that is counted twice changes the answer.

Counted over one 15-minute window at 3,000 full-size sites: 1,334,478,065 flows, 87 million
(site, source) pairs, 72 million distinct sources, and 64,587 that touch more than 40 sites.

**The reference** is plain Java for each shape of question. It shares no code with the planner, and
does not use DuckDB. Each address fits in one `long`, and a row works out a column only when asked.
One question of each shape over 3,000 full-size sites, with 8 threads on a shared machine:

| shape | seconds | CPU seconds |
| --- | --- | --- |
| flagship | 14.4 | 96 |
| flagship, any blocklist | 16.1 | 102 |
| top talkers | 3.8 | 19 |
| histogram | 1.3 | 10 |
| look-up | 4.0 | 31 |
| join on a hot key | 2.3 | 17 |

We had guessed 45 CPU seconds for the flagship. So two minutes check about three answers of each shape at
that size, and the report says how many it reached. The heap grew to its limit of 8 GB, which is why the
report is written once before the check begins. At the `laptop` size every answer is checked.

The reference has itself been checked: on 41 sites, PostgreSQL and a hand-written DuckDB query gave
the same rows for the flagship (`bench/compare` repeats that on every run).

**What it does not show.** Values are independent and evenly drawn, but for sizes and sources. Real
logs are burstier, and probably compress better.

## The history comparison

Its first version froze the logs, as the comparisons with other systems do. Then no question touches the
store once the recent rows are in memory, so it could not have failed for the right reason. Ingest now
keeps running. On a busy machine, with 5 full-size sites, the flagship took 0.09 s with 1.2 GB at the largest
site, and 0.14 to 0.22 s with 8.1 GB. That is over the target of 1.2 times. We do not know yet whether the
cause is the history, the disk still writing it out, or the other work on the machine.
