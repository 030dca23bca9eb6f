# One-pass rewrites

## The problem

Ordinary spellings made every site send every flow, or brought all of the pact's groups to one peer: the flow at the latest time, a series filled with
zeroes, a rank, a correlation. Each can be answered exactly in one pass. All the rules below use operators that plans had already.

## What was kept

Twelve full-size sites with two-way logs, in one process, with `QuestionBenchmark`. The old and the new planner ran alternately, three times each, on a shared
machine. CPU is the median for the whole question, over all sites. Rows and kB are what the mean site sends.

| question | rule | rows | kB | CPU, ms |
| --- | --- | --- | --- | --- |
| the flow at `max(ts)` | `KeepLocalExtremes` | 416,721 → 2 | 12,657 → 0.1 | 7,320 → 810 |
| the latest 100 flows from sources that any site blocks | `CutOffAtOwnMatches` | 436,721 → 20,367 | 4,019 → 88 | 3,210 → 2,010 |
| the same over all 30 minutes | | 858,300 → 20,367 | 7,868 → 88 | 6,450 → 3,330 |
| the 50 sources seen last | `CutOffAtOwnLeaders` | 28,981 → 50 | 268 → 0.7 | 1,130 → 850 |
| a series, joined on a range | `JoinOnCoarseTimes` | 416,720 → 16 | 685 → 0.1 | 2,550 → 40 |
| a series, joined on `date_trunc` | | 416,720 → 16 | 685 → 0.1 | 1,160 → 20 |
| `corr` by protocol | `CovariancesBySite` | 416,720 → 3 | 297 → 0.2 | 1,390 → 820 |
| `stddev` of doubles by port | | 416,720 → 32,349 | 459 → **756** | 1,940 → 1,650 |
| distinct sources by `ROLLUP (kind, region)` | the finest groups, in `Grouping` | 86,943 → 28,981 | 459 → 153 | 610 → 300 |
| the largest flows of five ports, by `LATERAL` | `RestrictToListedRows` | 75,759 → 15 | 800 → 0.2 | 1,530 → 480 |
| flows within 5 s of their verdicts | `BandJoins` | 4 | 0.1 | 2,970 → 1,330 |
| flows within a minute of a denial | | 1 | 0.0 | 7,250 → 2,690 |
| `EXISTS` a flow elsewhere within a minute | `SearchEndsOfBuckets` | 449,162 → 176,479 | 1,686 → 978 | stopped after 100 s → 2,800 |
| `EXISTS` a denial elsewhere within a minute | | 44,377 → 36,270 | 201 → 179 | 310 → **420** |

What remains of the second and third is the blocklist. The `stddev` sends more bytes because most ports have one flow at a site, and its moments are longer than
the flow. It stays, since the flows of port 443 from 3,000 sites would otherwise meet at one reducer.

Four rules leave what the sites send unchanged, and remove a funnel that twelve sites hardly feel. Their waits are the estimator's for 3,000 sites, and are not measured.

| question | rule | CPU, ms | estimated wait, s |
| --- | --- | --- | --- |
| `rank() OVER (ORDER BY ...)` with a limit | `TakeFirstRowsEarly` | 340 → 100 | 60 → 2.4 |
| share of `sum(...) OVER ()` | that, `JoinToTotals` and `TotalRowsRatherThanGroups` | 230 → 250 | 60 → 2.7 |
| who blocks the five leaders | networks are hashed, and not gathered, in `JoinPlacer` | 210 → 200 | 56 → 5.9 |
| listed networks with widespread sources | `TestBeforeJoining`: 112,170 → 30,895 pairs | 1,090 → 880 | 133 → 8.9 |

The default policy charges none of 295 questions more than before, and ten less. The band join first cost two questions 2% more, because the asker announced a
row for each entry of the planner's own list.

## What lost

These were written as SQL by hand and measured the same way, so there is no commit to name.

| question | form | rows | kB | CPU, ms |
| --- | --- | --- | --- | --- |
| distinct ports of each source | pairs, as now | 180,371 | 499 | 1,220 |
| | a bitmap for each 64 ports | 116,331 | 1,231 | 2,060 |
| distinct sources of each port | pairs, as now | 180,371 | 481 | 1,850 |
| | a bitmap for each 64 ports | 116,331 | 1,223 | 1,890 |
| distinct sources of each minute | pairs, as now | 108,030 | 664 | 710 |
| | a bitmap of the minutes of each hour | 42,145 | 630 | 690 |
| | of each 32 minutes, found by `extract(epoch ...)` | 41,160 | 298 | 3,620 |
| distinct hosts and ports of each source | triples, as now | 287,371 | 1,611 | 2,900 |
| | the two counted apart | 395,206 | 1,469 | 3,180 |
| | ports as bitmaps | 258,515 | 3,225 | 5,730 |
| a series, joined on a range | joined at the site, without buckets | 16 | 0.1 | 1,890 |
| flows within a minute of a denial | buckets, as kept | 1 | 0.0 | 2,450 |
| | both sides sorted together, with a running count | 1 | 0.0 | 1,940 |

**Bitmaps** were the wrong guess. Sorted pairs already pack into about three bytes, and most sources have one or two ports, for which a bitmap takes eight. Bitmaps of
minutes save rows, but not both bytes and CPU. **The running count** is a fifth faster than buckets, but serves only joins whose one side is merely counted. Buckets serve every kind but a full join.

## How they are checked

The general fuzzer seldom writes these shapes, so `RewritesTest` fills templates for each rule, with near misses, and compares the rows with PostgreSQL's. It fails if a rule is
not reached. Twelve bugs were planted in ten of the classes at once, such as cutting off ties or dropping the covariance of the means. Each of the eleven sets of templates that they
touched failed within the two seeds that CI runs. The test found one real bug: a band join across sites could not be planned where hot keys are spread.

## Still expensive

A series whose points are not a whole second apart, or that is compared with an expression of `ts`, still sends every time to one peer. `percent_rank`, `cume_dist` and `ntile` over all groups
still run on one peer. A band join across sites sends every row of both sides.
