# Checking a sample of a large pass

**This was deleted**, since [every step is now checked](checking-every-step.md). Commit 4152a8b68 has the code.

## The problem

[Checking every step](checking-steps.md) doubles an answer's merging and its bytes. The simulator had put that at [a fifth of the rate](a-cheaper-shuffle.md#what-a-sample-would-gain).
A sample lets one liar change an answer again, so it waited for real peers to show the same. They did. This is the corner's surge at 6b7b54058 with its admission off, on a quiet machine, in turns:

| | every step checked | none |
| --- | --- | --- |
| answers a second | 8.9, 10.6, 6.5 | 11.8, 13.3, 12.7 |
| CPU ms for a site and answer | 28.3, 24.4, 40.8 | 19.5, 17.3, 17.8 |
| MB for an answer | 19.0, 18.5, 24.6 | 7.8, 7.5, 7.4 |
| missed, % | 24, 15, 37 | 9, 5, 5 |

The host took 2.6% of the third run on the left. On the calm runs, checks were about 6 ms, and the target leaves 7 for everything. They are not all that misses it.

## Who draws, and what

| option | verdict |
| --- | --- |
| A hash of the step's signature | No. A holder can sign other versions until one is spared |
| The root draws | No. With one accomplice it would spare what it likes |
| The asker commits to a secret, and reveals it once all is signed | The same round trip as a draw, and a step that is signed after a failover could be ground against the secret |
| The asker draws among the steps that the root names | No. A root can name many versions of its accomplice's step, and one is sure to be spared |
| **The asker draws among the holders, and remembers the steps that it spared** | Chosen. There is one draw for each root, and all that was not spared needs a confirmation. A holder that is spared needs no checker at all |

The root's own steps are always checked. In the corner's two cells that is half of the reducing, or by our count a quarter of what checks cost. At 3,000 sites it is a sixty-fourth.
Sparing them was not built: a root deals the partitions, so it could take the one with the key that it wants to erase. And it sees the draw, so it would never be caught.

A holder can play dead when it is drawn, and so leave no evidence. It could do that before too. What the draw bounds is how often its lie is in an answer.

## Which passes

The true size would be the natural test, but any member can make a pass large, by its own logs or by the sizes in its seal. So the asker's estimate decides, and the root checks all anyway if one reducer proves enough.
We feared that one site's sample would misjudge the pact. Over 120 of the hunt's questions, planned for 72 sites at six askers of different sizes, it hardly does:

| passes that give an answer | expected to be large | of those, under 16,000 rows in truth | share of all rows that the large ones send |
| --- | --- | --- | --- |
| 123 | 62 | 3 | 99.7% |

So half of the questions are still checked whole, for next to nothing.

At first each pass was judged by itself. A model reviewer found that one member could then spoil a scout, and so turn a small ranking that is checked whole into a plain pass that is sampled.
Now a pass is sampled only if all before it were. The price is that a plain pass after a failed scout is checked whole, however large. The figures here are from before that change.

## What it gains, and costs

`simulate hunt --sites 376 --seconds 21 --surge-seconds 25 --cost-factor 0.5`, one seed, with the earlier admission. The second column also has the first three rules of [replacing holders](replacing-holders.md), which had nothing to do in the calm phase.

| | every step | a sample |
| --- | --- | --- |
| calm: CPU ms for a site and answer; MB | 13.6; 67 | 11.5; 38 |
| calm: p50 and p99, s | 1.47, 3.04 | **1.68, 3.55** |
| steady: CPU ms; MB | 14.6; 90 | 11.7; 51 |
| steady: p50 and p99, s | 1.87, 4.35 | **2.03, 4.44** |
| surge: CPU ms; MB | 13.2; 75 | 10.5; 48 |
| surge: answers a second, and before the draining | 14.3, 13.2 | 14.8, 17.7 |
| surge: missed; healthy rows | 72%; 99.99% | 23%; 99.86% |

The old admission turned most questions away in the first surge and let a long queue form in the second, so those rates and coverages say little.

**A pact with nothing else to do answers a large question 0.2 s later.** The draw is a round trip, and a drawn holder is told only then. The first plan was to draw the aggregators when the round begins, which would hide their checks behind the reducing.
But a root could then arrange the later steps around what it knows, and the terms are one draw after all steps.

Holders keep their inputs no longer than before, since they already kept them for a later checker. A lost aggregator counts as delivered until it is drawn, and one time in 16 its cell is then collected again, late.
Sites still log, and charge for, a first checker that seldom reads their rows. That errs on the safe side.

In `SampledChecksTest` a liar that held a role in 200 sampled passes was caught 10 times. A first version counted 33, because small askers took the flagship for a small question, and had it checked whole.

## At 3,000 sites

In the next real run, honest peers checked 94,842 steps, and disputed one. Its bytes differed from the holder's, and the comparison did not confirm it. Nobody was accused or dismissed.
It fell in the steady phase, which had 268 of the run's 269 fallbacks for a full heap. That fits [a step with several right results](checking-steps.md#an-independent-attempt), computed once in memory and once by DuckDB.
**It is not proved**, since nothing said which step it was. A checker now logs `event=step_disputed`, with the query, the stage and the sizes.

## What is left of the roles' cost

At 3,000 real sites, with every step checked, merging and reducing were 18% of the peers' processor. A sample should leave about 10%.

| part | finding |
| --- | --- |
| Falling back to DuckDB for a full heap | 187 of 3.6 million plans in the steady phase, and 5 in the surge. DuckDB's execution does not show in the profile. We had expected a large cost, and changed nothing |
| Dealing a seal into more partitions than it has buckets | 2.3%, of which half merged the buckets again, though each partition lies in one. Without that, a row took 93 and 95 ns in place of 165 and 120, on a busy machine |
| A new array of carries for each range of a merge | 0.6%. Not changed |
| The loops themselves | No method has over 1.1%. They are still [about three times the floor](a-cheaper-shuffle.md#the-distance-from-the-limit) of 30 ns a row |

## A second reading

This is from the code alone, by a reader who had not written it. No attack was run.

**The draw holds.** Naming false holders, or many versions of a step, leaves each holder its chance of one in 16. The root is never spared, only the very claims that were named are, and no draw is given for a look-up, a scout or a question that asks for all checks.

- **One member can still make a small question large.** A scout is unchecked, and a failed scout or hinted pass is followed by the plain plan (`PassRules`). So a ranking whose hinted pass would have been checked whole can be forced into a sampled one. The answer then has the warning.
- Only the root knows whether one reducer was enough, and it can name false steps of its own to meet the sixteenth. So the asking peer enforces each holder's chance, and neither of those two rules.
- A standing question's webhook was never told that its rows were sampled. It is since fb0e336f9.
- `mixed` now always samples, and never asks for all checks, so its storms no longer meet a large pass that is checked whole. The check of promises accepts `sampled` on any question, a look-up too.
- `ReplacedReducerTest` is as strict as before: it now holds every survivor to two reductions, and all that check no reducer to the count of rows.
