# Estimating costs, and turning questions away

## The problem

A question that worked at 12 sites could fail at 3,000, and the analyst learned so only after the whole pact had done the
work. The planner also needs costs to choose between one pass and several. No peer knows another's data, and sites will not
publish their volumes.

## What was built

The asking site keeps about 8,192 random rows of each of its tables, from the newest 15 minutes. `CostEstimator` takes the
finished plan through them: it computes the usual filters and keys, and gives each sampled row a weight. So it sees that
sources, destinations and ports go together, which statistics of single columns cannot show. It reads the plan's messages and
not the SQL, so it needs no change when the planner gets a new rule. An estimate takes 3 to 5 ms.

- **Distinct values** are extrapolated from how many keys the sample has once and twice. The estimate is the geometric mean of
  Chao's estimator and a power law.
- **How sites differ** cannot be sampled, so it comes from what a column means: addresses are mostly new at each site, ports mostly
  not, and a site's own hosts are seen nowhere else.
- **A flood** is left out of the sample: a fifth of the rows going to one host, nearly each from a source of its own.
- **The site's own size** is the weak point. If its traffic would fit the pact that Muster was designed for, it is scaled to that
  pact's mean. Otherwise the site is taken to be of the mean size.

## Its error

`QuestionBenchmark` compares estimates with what twelve full-size sites with two-way logs send, which is what `EXPLAIN ANALYZE`
reports for stage 0. Each cell is the factor by which the estimate is off, as median / 90th percentile / worst. Only questions that
send at least 1,000 rows are counted: 38 heavy questions, and 126 texts of the `hunt` load.

| asked at | heavy: rows | bytes | `hunt`: rows | bytes |
| --- | --- | --- | --- | --- |
| the median site | 1.12 / 1.3 / 2.5 | 1.28 / 1.7 / 2.2 | 1.19 / 1.6 / 2.5 | 1.29 / 2.1 / 8.0 |
| a site 4.6 times as large | 1.32 / 1.5 / 2.6 | 1.37 / 2.1 / 2.8 | 1.29 / 1.6 / 2.7 | 1.33 / 2.3 / 10.2 |
| a site a quarter as large | 1.19 / 1.6 / 2.9 | 1.40 / 1.8 / 2.2 | 1.13 / 1.6 / 3.0 | 1.23 / 2.6 / 7.9 |
| a site without logs | 1.10 / 1.9 / 2.4 | 1.20 / 1.9 / 2.2 | 1.13 / 5.0 / 1,852 | 1.30 / 4.5 / 1,260 |

These logs have the volumes that Muster was designed for, which flatters the scaling to the mean. In a pact of another size, the estimates
are off by as much as the asking site differs from the mean. **The waits have not been compared with a pact of 3,000.** They rest on assumed
speeds, and on the guess that two sites have a tenth of their outside addresses in common.

On a running pact of the same size, `EXPLAIN ANALYZE` agreed with these figures for ten questions. An eleventh ran in several passes, and sent 1,600 rows
from the mean site where 110,000 were estimated: the estimator cannot know how much a hint will keep at home.

## When a question is turned away

A false `too_expensive` is as bad as a refusal, so the decision uses a second estimate, in which all that is unknown turns out well. A test
that cannot be tried on the sample passes one row in a thousand, no link is thin, and large sites do not count. A site without logs turns
nothing away.

The first version also assumed that the asker was the largest site, and that peers handled 30 million rows a second. It put "pairs of sites
that share sources" at 0.1 s, although that question makes some ten billion pairs. So those assumptions are kept for pacts of under 1,000 sites,
where a few large machines are plausible. In a larger pact, peers are taken to handle 3.3 million rows a second, the best of a third of a core.

At 3,000 sites and a deadline of 20 s, that turns away two of the 49 heavy questions (25 s and 811 s at best), both joins whose pairs grow as sites
squared. Three others, which send every flow, are at 7 to 15 s, and are tried. No other heavy question, and none of 246 `hunt` texts, is above 6.5 s.

## Not built

Aggregators see what their cell's sites send, so a peer could learn its own size from them. That would remove the weak point, but a member could then
inflate its contributions to have others' questions turned away.
