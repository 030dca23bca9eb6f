# Admitting by credit

## The problem

[The window](admission-window.md) presumed 18 answers a second, took 215 questions for the analysts, and compared the rate with 12 and with 8. All four came from the benchmark.
`WindowTest` brought back the cases that had been lost with the earlier rules, and added other numbers of analysts. It failed 18 of 43. For example, 240 analysts on a pact of 15 a second got 4,244 429s,
and a threefold flood on one of 10 a second lost 55 questions late.

## The rule

Half of the deadline is always admitted, at the rate since the queue grew long. A longer queue is worth having only if it holds everybody who asks, so the rest is credit. It is 256 questions for the first 6 s.
After that it is what stood then, or 80% of the deadline, but never more than 256. It is withdrawn when it is used up or queries miss.

Two counts remain, and no measurement can replace them. A burst is in before anything has been measured, which needs the 256. And how slow a lone site may be before the pact goes on without it is a policy, which is the 136.

| other option | verdict |
| --- | --- |
| A prior rate, which measurements outweigh by degrees | Worked out. A burst's first answers lag, so its analysts' next questions would be turned away |
| One share of the deadline for all | Worked out. Analysts at 13 a second need 77%, and floods of real peers already waited 18 s at 63% |
| Estimate the demand from the 429s | Worked out. Analysts who ask again each second look like a mild flood |

## Wrong guesses

| we expected | what happened | now |
| --- | --- | --- |
| A flood keeps the queue at its limit | Answers in batches made it dip, and the flood was never seen | The mean length counts |
| Used-up credit means a flood | A pact that was speeding up always had its credit used up, and shut its analysts out for a minute | Not while the rate rises |
| Misses should count for 15 s | Cold peers gave 429s for 7 s after their queue had drained | A short queue restores the credit |
| After 10 s a burst's rate is known | In `BurstTest` it was 4 a second then, and all 200 were answered | A trusted burst is hoped for until its end |
| With no credit, the rate is enough | At one answer a second, the rate read a half, and stayed there | 16 queries are always admitted |

## What the old tests demanded, and is still not met

- A flood's **first** questions may wait up to the deadline, where 12 s were allowed. They cannot be told from analysts who arrive one by one. After 35 s the waits are under 12 s, and 58 of 60 of the rate is kept from the start.
- The 136 hold a flood on a pact of 10 a second at 15 s. One of 5 a second loses up to 80 questions late, once, where the window lost 144. After heavy use it loses 52, where the old test allowed none.
- A pact that has shown itself slow stops a flood at under 145 questions, and not 120.
- Most of a burst's excess is cut after 43% of its time, and not 27%. If it is under 256 questions and only three times too many, that takes 70%.
- `SlowestSiteTest` and `ExcessiveBurstTest` are as they were. The sixty clean seconds after a flood are checked only on the model of a queue.

## On real peers

`chaos overload` passed in its one run, on four cores: 22.2 of 22.1 answers a second, and all 4,094 misses were 429s within 2 s. Its 192 analysts got none.

## Misses that are already past

Ten misses used to withdraw the credit at once. But a burst's last questions miss because its first seconds were slow, and by then the queue may fit again.
A trusted queue now stands if 80% of the deadline holds it, at the better of the rates over 4 and 15 s.
In `QueueModel`, 200 analysts on a pact that stalls for 6 s and then gives 13 answers a second lose the burst's tail, and get no 429. Before, they were also turned away.

**`chaos overload` then failed**, in its one run at 51920168. Its four cores were shared with the whole test suite. It kept 18.1 of 22.6 answers a second, just under 80%, and 52 of 2,943 misses were refusals at the deadline.
All 52 were asked in the flood's first 8 s, in which 334 questions got in and only 50 ended. Every answer was exact.
We do not know how much of that the shared cores explain, and how much the stricter pacing.
