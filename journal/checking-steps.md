# Checking every step

## The problem

An aggregator, reducer or root could change the rows that it merged, and every signature was then in order
([the bug](bugs/role-holder-can-falsify-an-answer.md)). `RoleScriptsTest.noAnswerHasRowsThatAnAggregatorInvented` showed it.
Now another member does each step again, and the asking peer demands its signature. [docs/security.md](../docs/security.md#checked-steps) has the rules.

## Who checks

| option | verdict |
| --- | --- |
| A hash of the signatures draws a cell-mate | No. A signer can try other signatures, and an asker other keys |
| The root draws after the step is signed | Not built. Nobody can grind it, but a root has links to only two members of each cell. It would dial up to 128 more for a query, or take the holder's word that a checker is lost, and a holder could then shop for one. A random member may also have a thin link |
| **The other owner of the holder's pair of slots, appointed by the root** | Chosen. It is linked to both, and the root sees for itself whether it is alive |

The price is that pairs are fixed, so two members that are paired and collude can always lie. An asker that tries keys can pick a pair, as it could already pick an aggregator, but no holder's checker.

The root holds steps too. The asking peer works out the same line of checkers, and one confirmation counts alone only if both expected that member.

A holder can still keep its rows from a checker, and the root cannot tell that from a silent checker. So silence counts as a vote against, and a step needs a majority.

## What is compared

The plan was a digest of rows that ignores their order and packing, signed by the holder. That proves nothing unless every reader computes it too, from the rows that it was really sent.
Holders already sign the digests of their blocks' bytes, and the engine is single-threaded, so the checker compares those. That costs nothing more.
Only if they differ does it fetch the holder's blocks, and compare sums of SipHash under a key that it draws then (`RowDigests`). No step was disputed in the simulated bursts below.

The chain of digests had a hole. It compared 128-bit sums, and a root that forges 64 inputs can match a sum with about 2^18 hashes (Wagner's algorithm). Its checker would have confirmed a step over forged inputs.
Each step now also signs a hash of the lists, the layout and the plan. The root sends the lists to the asking peer: 66 kB at 64 seals and 64 partitions, by our count. They are not stored, so `muster verify` still has only sums.

Ties under a `LIMIT` and sums of doubles can differ when one peer falls back to DuckDB. Calling such steps unchecked would have left out every ranking. Breaking all ties in the engine would have slowed every ranking.
So such a step must be reproduced like any other, and only the accusation is withheld. To accuse a ranking, the checker runs it twice more, with ties broken in opposite directions, and sees whether that matters.

## What it costs

Real processes: 8 sites in one process on 4 cores, at a twentieth of full size, 80 questions one after another. It is one run of each, with tests beside it, so CPU and wait are rough. Frames and bytes are for the whole pact.

| for one answer | CPU, ms | frames | kB | median wait, ms |
| --- | --- | --- | --- | --- |
| a look-up, without | 132 | 49 | 33 | 126 |
| with | 132 | 85 | 46 | 124 |
| a grouping by source, without | 86 | 53 | 280 | 87 |
| with | 118 | 94 | 500 | 131 |

The simulator: 100 sites at full size, and 200 flagships at once. Thin links are the limit there, and checks do not use them.

| seed 1 | median, s | last, s | frames |
| --- | --- | --- | --- |
| without | 12.8 | 18.4 | 386,000 |
| with, as first built | 13.1 | 18.9 | 430,000 |
| without, and a fifth of the sites paused for 1.2 s | 16.4 | 18.8 | 480,000 |
| with | 16.9 | 19.7 | 569,000 |

The corner, on a machine of its own: 620402e02 against 177e68efb, three runs of each in turn. The later commit has other changes beside the checks, so this is not their cost alone. The host made the runs wait for a processor for 17 to 1,179 s in all, and the best and the worst rate came with the least and the most of that among the later commit's runs.

| | 620402e02 | 177e68efb |
| --- | --- | --- |
| answers a second in the surge | 5.57, 5.50, 6.46 | 8.09, 4.91, 5.50 |
| missed of 560, under the steady load | 116, 69, 0 | 0, 139, 41 |
| CPU for an answer under the steady load, s | 2.75, 2.64, 2.45 | 2.60, 3.55, 2.87 |
| MB for an answer under the steady load | 8.5, 9.1, 9.1 | 19.7, 22.3, 19.8 |

The bytes have doubled. Three runs do not tell the rates apart.

Nothing was measured at 3,000 sites. Sampling [came later](sampling-checks.md).

## Wrong guesses, and what each change gained

| what went wrong | change | gain |
| --- | --- | --- |
| Slow sites had stepped down from roles, but were still checkers. 8 cases of `SlowestSiteTest` failed | Spare them | 2 failed |
| A site on a thin link was the only free cell-mate, and made 27 checks that cost 1,111 answers | Prefer the next cell to it | None lost, on seed 1 |
| A checker stepped down after it was appointed | Replace it | 1,379 misses to none, on seed 2 |
| A paused checker came back, and both it and its stand-in did every step | Let the stand-in go | 7,000 checks to 6,200, for 5,900 steps |
| A burst's last questions had no time for their check | A long queue stops waiting for sites 250 ms sooner | 1 refusal in 200 to none. With 500 ms, a slow pact's coverage fell below 0.999 |
| The version of the protocol was first part of `PlanVersion`, so `PlanMeaningsTest` skipped every recorded plan | It is set and checked with the query's signature | |
| In a rolling upgrade, no member near the holder had its release | Any member may check what the root could see anyway | `MixedVersionsTest` passes |
| Two plans under one key made honest checkers accuse an honest holder. A model reviewer found it | The plan is in the signed hash | |
| With two possible checkers, the asker wanted both, so one liar stopped every question. The same reviewer found it | One is enough there | |

**One cost is not mended.** `BreakingLinksTest` has chunks of 256 bytes, delays a fifth of all frames by up to 2 s, and breaks a link at every 17th. The last check is one more hop there.

| 600 questions | unanswered | median, s | p99, s |
| --- | --- | --- | --- |
| without checks | 0 | 6.1 | 13.4 |
| as first built | 11 | 9.1 | 19.3 |
| a request that is overtaken no longer ends the checker's session | 5 | 9.1 | 18.6 |
| large inputs go to the checker as they arrive | 6 | 8.4 | 18.8 |
| a stand-in is let go, and silence counts only against later checkers | 6 | 8.3 | 18.7 |
| checks are renewed as closely as other roles | 1 or 2 | 8.1 to 8.5 | 17 to 18.3 |

A window of 32 chunks gained 0.6 s at the median, and was not kept, since it would mean 32 MB in flight. What is left to try is to have producers push the first partition to its checker themselves, or links that send lost frames again.

## An independent attempt

A model tester that wrote none of this ran real processes, of which one had a patched build. It asked two groupings, and compared each answer with a model over its manifest.

| the patched peer | pacts of 3, 4 and 6 |
| --- | --- |
| drops, repeats or swaps an input of a seal or a stage, or changes a digit of the answer | Every answer was exact. The evidence named only that peer, and `muster verify --evidence` agreed |
| also keeps its rows from its checkers | The same, in up to 4.8 s |
| as the root, leaves checks out, picks its own checker, or passes off a dissent as a confirmation | Exact |
| as a checker, calls everything wrong or unconfirmed, or stays silent | Exact, in up to 1.3 s |
| halts as it comes to a verdict (one run, with six sites) | Exact, in 0.8 s |

In a pact of two, no answer was wrong, but a peer that falsified its steps had most questions refused.

| what broke | change | afterwards |
| --- | --- | --- |
| In a pact of four, an asker led its own question and gave the checkers a plan without the seal's merge. Honest members then signed proof against all three honest members | Each step signs the plan | No evidence against anyone |
| In a scope of three, one liar had all 6 questions from outside the scope refused. The asker rejected both honest roots for lack of a second confirmation | One is enough where only two members could check | 3 of 3 were answered |
| In a scope of the asker and the liar, the asker's own rows were changed. Only `checked` showed it, which no client prints | The warning `unchecked`, whose words the asker verifies, since the root writes them | The rows are still wrong, and the answer says that they may be. A checker would have to be the asker, which may not see the other's rows, or a member outside the scope, which may not see the question |
| With honest peers of 680 MB, 1 GB and 2 GB, `lag` over ties in 1.8 million rows was refused after 30 s, with 24 steps disputed | Reducers break a window's ties by all columns, as sites already did. The longer sort was not timed | Answered twice of two, in 9 and 12 s on a busy machine |

Those last two runs still had 2 and 3 disputed steps, and a sum of doubles over a join with a hot key had 2 in two runs of three. Nobody was accused. For the window, the likely cause is that
a peer with room cuts the stage into slices, each with partial sums of its own, and one without does not. That was not confirmed. A step that no two members can reproduce is refused, so this remains a way to lose an honest question.

With 4,000 rows a site, the same unequal peers got 213 questions: ties under a `LIMIT`, doubles, windows, `string_agg`, lists, `checks/queries.sql` and the cookbook.
Three were rightly rejected or failed. All 880 steps of the rest gave the same bytes at their checkers.

The holder's audit log named its checker in 130 of 130 checks. A site's own log names only its aggregator's first checker, so 16 of 127 readings of a site's rows were in the aggregator's log alone.

Six sites were upgraded from 0.3.0 under load, with kills, a cut link and two sites behind relays. All 887 answers were exact and were fetched again as the same bytes, and a sample of old and new ones verified.
None of 273,163 records was lost or doubled. Each release named the other's sites as `outdated` within a second or two, but the only site of its release took its whole deadline to refuse.
