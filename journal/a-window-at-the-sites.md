# A window at the sites

## The problem

[The line](one-line.md) started all of a burst, and held questions back only once five had been late. So 200 questions entered together, reached their ceilings together, and two fifths were computed and then refused.

The hope was that one bound on the questions in progress could replace the line's rates, its hope and three of its four rules. **It could not.** The window was built, and the rates stay.

Simulated figures are of [the same hardships](the-last-call.md), at 188 sites in cells of 47 unless they say otherwise. A cost factor of 0.4 gives about 11 ms an answer, 0.5 gives 14, 0.6 gives 17 and 0.8 gives 21 to 23.
Each is one run, of a surge of 24 to 45 s, and seeds differ by a few points.

## Why a bound alone is not enough

- **A fixed bound fits one pact.** 64 questions are 1.6 s of a pact of 40 a second, and a minute of the slowest one in the tests. So the window is 16 and what was finished in the last 4 s.
- **A question that waits must be told in time**, and only a rate says whether its turn will come. So the judgement that used to withdraw running questions is now made before they start.
- **That judgement is made too early to be sure.** A burst's first seconds hold all its look-ups, and the largest sites lag. So a doubtful question waits on from 8 s to 11, and then gets the benefit of the doubt.

Gone are the count of late questions, which any member could feign, and the mark of a long line that queries carried. Every question but a look-up now waits for a keeper's word, while it is being planned.

## What each step gave

| the surge, with the last call | factor | answers a second | 429s | refusals | rows, % |
| --- | --- | --- | --- | --- | --- |
| no window | 0.6 | 12.5 | 115 | 69 | 99.55 |
| a window of the questions that over a twentieth of the sites have yet to serve | 0.6 | 12.6 | 112 | 39 | 99.81 |
| the same pair, with the question judged before it starts | 0.4 | 12.0, 12.3 | 17, 23 | 17, 8 | 99.94, 99.98 |
| no overload until the whole line is too long, and doubtful questions wait on | 0.4 | 14.9 | 3 | 3 | 99.99 |
| the same | 0.8 | 9.5 | 249 | 55 | 99.58 |
| on full machines, a question counts until its manifest is chosen | 0.8 | 10.6 | 234 | 4 | 99.86 |
| a very few queuing sites are left 5 s after the pass began | 0.4 | 15.6 | 0 | 0 | 99.95 |
| the same | 0.5 | 14.7 | 0 | 10 | 99.21 |

| 376 sites, a surge of 36 s | answers a second | missed, % | refusals | rows, % | the flooded site, % |
| --- | --- | --- | --- | --- | --- |
| cdb32c379, factor 0.5, seed 1 | 9.8 | 18.0 | 39 | 99.98 | 96 |
| cdb32c379, 0.8, seeds 1 to 3 | 6.3, 8.3, 7.4 | 34, 31, 33 | 105, 47, 97 | 99.4, 98.8, 99.2 | 94, 60, 63 |
| now, 0.4, seeds 1 to 3 | 13.3, 13.9, 14.8 | 1.1, 9.2, 0.7 | 6, 4, 3 | 99.94, 99.83, 99.88 | 90, 92, 100 |
| now, 0.5, seed 1 | 12.3 | 12.0 | 7 | 99.61 | 92 |
| now, 0.8, seed 1 | 9.5 | 37 | 14 | 99.71 | 86 |
| 2185030af, 0.8, seeds 1 to 3 | | 37, 36, 40 | | | |

The later rows have other changes of the same day in them, such as fewer reviews and larger blocks. **The goal of under 1% missed with 99.9% of the rows is not met** at this size, even at 0.4. Nearly all misses of the worse runs are 429s.

## What real machines showed

Two runs at 768 sites, whose machines could serve 8 or 9 questions a second besides look-ups.

| | missed | 429s | refusals | of which sent in the first 8 s |
| --- | --- | --- | --- | --- |
| 3449b1eb3 | 16% | 1 | 113 | about four fifths |
| 1614ad92a, on slower machines | 29% | 97 | 121 | 104 |

1. **On full machines the backlog hides in a few sites.** Processors are shared fairly, so nine tenths of the sites deliver in 2 s however long the queue is, and it all stands at the largest. The line took those for a few slow sites, and went on starting 13 a second.
   So a keeper now looks at how long engines wait for a processor. Above 350% the window counts every question until its manifest is chosen. Steady loads had 120 to 150% on the mean machine, and surges 650 to 750.
2. **The keeper's median was of the wrong reports.** Each of the 200 askers had reported once, with its ticket, before any machine was full. Only the last 2 s count now, and at most 80 questions run on trust.

The simulator's machines show 330 to 550% in every surge, so it cannot say whether 350 is the best value.

At 3,000 sites, b0d2811d2 had a steady p50 of 3.5 s and a p99 of 7.9. Its surge gave 8.5 answers a second on machines that were 84% busy, and missed 34%: 192 429s and **272 refusals**.
Most of those had started 4 to 10 s after they were sent, and were lost in their last steps, often over several rounds. So at that size the window has not ended the waste.

On 72 real sites with a slow machine, three runs each:

| | answers a second | missed, % | 429s | rows, % | steady p50, s |
| --- | --- | --- | --- | --- | --- |
| cdb32c379 | 12.6, 13.3, 12.8 | 29, 15, 28 | 243, 77, 232 | 98.6, 99.2, 99.4 | 1.44, 1.35, 1.39 |
| 1614ad92a, with all of that day's changes | 15.4, 17.1, 16.2 | 1, 0, 1 | none | 99.2, 99.7, 98.9 | 1.75, 1.69, 1.75 |

How much of the slower steady median is the keeper's round trip was not measured.

## Smaller changes, whose own gains were not measured

- A busy pact's aggregator seals once five sixths of its sites are in, and not at each pause. Half way to its ceiling it seals what it has, since a large merge that began at the ceiling lost the whole cell.
- On full machines a working aggregator gets no backup, and a stalled holder has 2 s more. The first run had 496 backups of aggregators and 978 failovers, and a full collection took a second there.

## What it costs

- **Below capacity, more questions count as missed.** An analyst who gets a 429 is back in 9 s, and one who is refused in 21. At 17 ms, counting every question until its manifest took the misses from 6% to 20%, at about the same rate: 30 refusals became 12, and 117 got a 429.
  It was kept because real machines collapse where simulated ones only slow down. The first 27 s of those two surges gave 105 and 82 answers besides look-ups, where there was time for about 200.
- A question waits for a round trip to the nearer keeper. At 768 sites the median question was asked after 0.09 s, and after 0.17 s while links were new.
- On full machines, an aggregator that says it works, and does not, keeps its role.
- The line has more constants than before, and the list of mechanisms is no shorter.

## Tests that changed

| test | was | is |
| --- | --- | --- |
| `LineTest.aBurstWhoseLastQuestionsMissCostsItsAnalystsNoOthers` | some questions are started and lost, and none gets a 429 | at most the 60 that cannot be served miss, in either way, and no later question does |
| `BurstTest.aggregatorsThatOnlySeemSilentHaveTheirStandInsReleased` | over 200 failovers, and under 100 stand-ins left | over 40, and under 20 at each of six looks, since far fewer questions are running. It leaves 2, and 48 with the rule turned off. With one look, it passed without the rule |

## Wrong guesses

- I judged overload afresh at each moment. When a flood ended, all that still waited were let in, and lost their slowest sites.
- I averaged the rates of most sites and of all, to be kinder to a burst. Each start then raised the rate at once: a model of 7 a second lost 85 started questions, against 3.
- I left the last steps three times their mean. That refused no fewer, and turned away more.
- Short deadlines waited for the window too. 60 questions of 3 s on an idle pact then got 44 429s, so those under 5 s start at once.
- Long scans filled the window. A model tester ran 18, and a count with a deadline of 60 s then waited 24 s for its trial. A patient question now leaves the window after 4 s.
- With 13 starts a second on trust, `SurgeTest` lost a site from five answers when aggregators stalled. With 16 and with 26 it lost none. Why it is so sensitive was not traced.
