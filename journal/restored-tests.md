# Tests that had been eased

A model reviewer read the history, and found tests that demanded less than at 620402e02, or than when they were written. Each got its old demand back, unless a changed promise forbids it.
Where the system then failed, the eased case stays as a guard at today's figures, and the old one is expected to fail. The line and the waits were not tuned.

| test | before | eased | now | why |
| --- | --- | --- | --- | --- |
| `@ExpectedFailure` | Any failed assertion | | Only the one that it names | One mark was hiding that `PostgresServerTest`'s scripted answer could not be read at all |
| `BreakingLinksTest` | 0 of 600 unanswered | Expected to fail, beside a guard of 24 | The same mark. The guard is 10 | [Still open](bugs/last-check-misses-the-deadline.md). There were 2, and one in 150 would pass 10 in three draws of 1,000 |
| `LostAggregatorTest` | A cell whose rows are out costs nothing | Only once they are checked | The old demand, expected to fail | [A bug](bugs/lost-cell-takes-its-checker.md). It showed in only 2 of 14 runs, so the test slows the checker by 300 ms |
| `LineTest`, a flood's losses | 80 at 5 a second, 0 at 10 and 15 | 180, 100, and 20 or 40 | The old bounds, expected to fail. The guard has 175, 92, and 2 or 12 | [A bug](bugs/flood-starts-questions-that-it-loses.md) |
| Its longest wait | Under 12 or 15 s | No bound | The old bounds, expected to fail but at 100 a second. The guard has 15.5 to 16.9 s | The same. The model itself ends a wait at 16.85 s, so 16.9 guards nothing |
| Answers just in time | 200 analysts at 11 a second, and at 12 in sixes. A burst at 10. An excessive one gets 17 seconds' worth | 12, 13, 11 and 16 | All the old cases, which pass | The model had gained that end at 16.85 s. They run with its old end, at 18.6 s, and the eased ones stay |
| A burst whose last questions miss | Costs no others | Deleted | Back, and passes | |
| A burst of 2,400 at 40 a second; a 429 within a stall of 14 s; a flood that is seen at 120 open | 680 answers; early 429s | Deleted; a stall of 20 s; deleted | Not restored | The promise changed: 256 wait, and no more |
| The scenario `overload` | 95% of the misses are prompt | They are 429s, at any time | Also, under 320 questions wait at once in its test, and 384 at any size | Only what is beyond 256 is now promised a prompt 429. That is 70% of its misses |
| `OverloadDrill` | All within 2 s | Only from 384 open, and no deadline | Also all by their deadline | The same. **The drill was not run** |
| `SlowestSiteTest`, two cases | No slow miss | No refusal | Also 95% of the 429s within 10 s | The same. They come at 8.0 s. One case still demands that none is prompt, which is the promise for 200 analysts |
| `ExcessiveBurstTest` | At 10 a second, half of the 429s within 100 ms | At 200 a second, half within 1 s | At 200, 95% within 300 ms. At 10, all within 10 s, and no refusal | A 429 now takes a round trip to [the keepers](one-line.md): 152 ms at the median, and 238 at 95%. **That is still slower than before** |
| `HuntTest` | Twice the cost gives a longer median wait | Four times | Twice, summed over seeds 1 to 3 | Six seeds gave 0.01 to 0.12 s more, so one alone would fail now and then |
| `ProcessorWaitTest` | A wait of 60 s counts for little | 0.5 s | Both | It failed, and [is fixed](bugs/one-long-wait-kept-a-loop-ticking.md) |
| `TrainsTest` | A site without roles rests longest. A full train leaves at once | Deleted | The first is `RoleScriptsTest.manyQueriesAllowTicksWhichAreLongestAtASiteWithoutRoles` | Trains no longer have a number of seats |
| `RecoveryTest`, an absence | One note and one write for each witnessed site | 32 and 16 | The old demand, expected to fail. The guard stays | [A cost](bugs/absent-witness-costs-many-notes.md). There are 27 and 13, so the guard would see a rise of a fifth |
| `RecoveryTest`, a slow witness | Exactly two calls | Exactly three | Unchanged | It is as exact. A second call may be outstanding, to fix a loss |
| The scenario `mixed` | Every step is checked | A sample | Every step | Sampling is gone. `LargeQuestionsCheckedTest` and the judge's `all checked` demand that |
| `GreedyAskerIT` | The default policy, and only the victim declines | Twice the audit budget at the others | The default policy. The victim is the first to decline, alone, and any other declines by `audit_bytes` | Holders now log receipts and checkers, so this flood can use up their budget for its sender too. Other askers must still miss no site |
| `AuditedPolicyTest` | Room for two copies | Twice the bytes | Unchanged | Each copy is charged for its checker too. There is still room for two, and the third is declined |
| `FrameBudgetsTest` | An aim of 5 frames a link | 11 for a loss of power | 5, expected to fail. The guard stays | [A cost](bugs/power-loss-costs-many-probes.md) |

## Old scripts that could no longer set up

Each now has a form in the suite, and no bug showed. The new ones were not run on a build from before the fix.

| bug | test |
| --- | --- |
| [A wide grouping](bugs/wide-grouping-ended-every-site.md) | `CrowdedPeerIT.aWideGroupingIsAnsweredOrToldThatItIsTooLarge` already asks it of a real peer, with less memory |
| [Many joins with one list](bugs/joins-with-one-list-ended-every-site.md) | `CrowdedPeerIT.eachUseOfAListIsCounted` already does, with 40 joins at the least memory |
| [Nested deviations](bugs/nested-deviations-ended-the-asked-peer.md) | New: `CrowdedPeerIT.nestedDeviationsAreRejectedBeforeTheyFillTheHeap` |
| [A failed batch amid a compaction](bugs/reopening-crashed-beside-compaction.md) | New: `LackOfMemoryTest.batchesThatFailAmidACompactionCrashNothingAndLoseNoRow`. Its first form failed a bulk batch, which waits for the compaction and so never met it. It now demands that one is cancelled |
| [A listener that is put back](bugs/listener-that-was-put-back-left-no-gap.md) | New: `ReloadIT.whatIsSentBetweenAListenersRemovalAndItsReturnLiesInAGap` |
| [One asker as ten sites](bugs/one-asker-counted-as-ten-sites.md) | `ScreeningTest.noClaimAboutAnAddressExcusesARepeatOfIt` already has the forged plan and the repeated rows, but no real peer |

## Fixes that had no test

| fix | test | without the fix |
| --- | --- | --- |
| An aggregator is excused only once | `RoleScriptsTest.anAggregatorThatCoversADepartedSiteIsExcusedOnlyOnce` | 38 attempts for 2 |
| `Share` waits for an earlier one | `ShareIT.anEarlierShareHasEndedWhenItsFolderIsClaimed` | The earlier one is alive |
| A backup reads the batch log backwards | `RecordFileTest` | Five of six pauses leave a hole |

## A second reading

A model reader, who wrote none of these changes, compared each with 620402e02, or with the commit that first had the test.

### The rows above

| test | verdict |
| --- | --- |
| `@ExpectedFailure` | Stricter |
| `BreakingLinksTest`, `LostAggregatorTest`, `FrameBudgetsTest`, and an absence in `RecoveryTest` | The old demands stand, and fail as open bugs. So CI demands less than at 620402e02, and no promise explains that. Each guard is at least as tight as at 4152a8b68 |
| `LineTest` | The same for slow pacts. **One case was still weaker, and is restored.** At 100 answers a second, a flood used to lose nothing, and to wait under 12 s from its start. The guard allowed 32 losses after 45 s, and any wait before that. `onAFastPactItLosesNoneAndIsKeptSoFromItsStart` has the old demands, and passes |
| Answers just in time, and a burst whose last questions miss | As strict. `awaitSitesToTheLast` is the model of a question that requires every site, so the old rates are no longer demanded of an ordinary one |
| The three cases that are not restored, `overload`, `OverloadDrill`, `SlowestSiteTest`, `ExcessiveBurstTest` | Weaker on how soon a 429 comes, as the changed promise orders. Each demands what is now promised, and two demand 90% of the rate for 80% |
| `HuntTest` | As strict. It has the old factor, and three seeds for one |
| `ProcessorWaitTest`, `TrainsTest`, `mixed` | As strict |
| `RecoveryTest`, a slow witness; `AuditedPolicyTest` | As exact. The numbers follow the fix of a loss, and the checkers' charge |
| `GreedyAskerIT` | Weaker: in the end others may decline too, and the flooder may be refused. The checkers' entries explain that, and what is promised is still demanded. It now also demands that the victim's first decline is by `audit_bytes` |
| The old scripts, and the fixes that had no test | They only add tests. Each was read, and none was run without its fix |

### Changes since 4152a8b68

| test | verdict |
| --- | --- |
| `RunningTotalsTest` | As exact. It expects 3,000 for 4,000, since withdrawn bytes must now stay out |
| `RetentionTest.itNeedsNoClock…` | As strict. The bound is on the test's own estimate, which is 19,395 by the blocks of the newest rows, and would be 24,400 by the table's mean. Both bounds leave 4,400 of slack. What is left must still be within 1,000 of the estimate. That estimate uses the store's own weights, as it did |
| `RecoveryTest.aSiteWhoseOnlyWitnessDeparted…` | Ordered: a site that has not rebooted gets a gap, and does not wait. The test demands that gap, and the old wait after a reboot |
| `RestoredWithdrawalsIT` | Ordered: its later row had the erased one's addresses, ports and time. It now also posts the erased row again, which must stay out |
| `LargeQuestionsCheckedTest` | Stricter: 200 exact answers, each shown to the promises |
| `LargeQuestionsCheckedIT` | Ordered. It had lost its demand for no warning over HTTP and on the command line, which is back |
| `ThinLinksTest`, for `GatewayTest` | As strict as the one case without gateways. The others went with their code, as did `DrawsTest` |
| `LoggedReadersTest`, `ScopedQuestionsIT` | Ordered: the asker checks in a scope of two, and only there. It must be in the other's log. After a failed `SET` the second is stricter |
| `MixedVersionsTest` | **Weaker.** A case that passed is expected to fail. Forbidding unchecked steps caused that, but did not order a refusal, so it is [an open bug](bugs/two-sites-of-a-version-get-no-answer.md) |
| `AnswerInspectorTest` | Stricter: an unchecked step is rejected. `EarlierAnswerTest` has the case of a dropped warning. The site that is now missing checks in no case |
| `DeliberateBugs` | As strict. The rule that it turns off has moved, and the root now shares it. The bugs and what must catch them are the same |
| `SavedWorkIT` | As strict. Only the way of changing the tab's token differs |
| The judge's `all checked` and `who checks` | Stricter, but for the scope of two. The first now also forbids the warnings `sampled` and `unchecked` |
| The judge's owed answers | Weaker by that same open bug: no answer is owed if only the asker and one other site of a wider scope are sound. The manual states that limit |

## The promises' judge

897bdb3aa took back seven leniencies, and added four that its message does not name. Two of those are taken back:

| before | now |
| --- | --- |
| A refusal was excused if a site with a thin uplink asked, or was among those that it named | Only if the terms cannot be met without the thin sites that it calls slow. On idle cores those may be missing from a tenth of the answers, which is the known issue's figure |
| Any probe could get a 429 | Only a question with the right to be asked, at a peer that is not ready or on busy cores |

Two remain:

- `lost_logs` may stand for `not_listening`, and after a lost disk more counts of rows pass for a follower that spared its erased lines. Each mends a false breach.
- The two seconds of a site that is cut off are excused if the machine's load was not sampled just then.

The judge also follows the promises that 0.5.0 changed. Each has a demand beside what it now accepts:

| change | accepted | demanded |
| --- | --- | --- |
| A blocklist's gap | | It is there after a loss or a reboot, and gone once a list is sent |
| `not_noted` | For records from over an hour ago, after ten seconds, and amid a fault that hides witnesses | They are stored, and no shipper gets a 200 for old records without a note |
| Erased rows that are posted again | Fewer `rows` | Operators now post them, and just those must stay out |
| `disk_stalled` | A 429 for a local question, and a 507 for a large batch after 5 s | The problem is reported, and `/healthz` gives 503 |
| `max_lag_ms` | | It goes by `newest_timely_record` |

One short run tried that judge: seed 2, with 45 s of stalled disks, churn and corrections, on four saturated cores where it asks for eight.
All 49 compared answers were exact, and all 112 forgeries were caught. The demands on blocklists, notes, erased rows and stalled disks were tried, and held.
**One refusal of 231 replies came 1.83 s after its deadline,** from an unharmed peer, while no core was idle. That breaks promises 22, 28, 158 and 208, which share the check.
It fits the stated limit for a peer that is starved of CPU, but was not traced.
The run lost no disk and met no `not_noted`, and its cores were too busy to try the rule on thin links.

## The first full run of that judge

A model tester ran seed 7193 at b0d2811d2, on 14 cores of a crowded machine. **It failed: 100 promises held and 48 did not.** One of 150 forgeries was not caught, which was of records from after the instant.

| breach | what is known |
| --- | --- |
| `sequences`, `ledger` and `held`, from 335 s on | One site held 55 posted rows as `possibly_erased`. The two that we looked at were of an erased address, and older than what retention had left. [The manual says so](../docs/corrections.md), and since 0.5.0 that holds of posts too. The judge does not know it, and a batch that holds a row takes a further sequence |
| 523 of 2,092 answers differ from PostgreSQL's, from 540 s on | They begin 3 s after a withdrawal at that site took 35 rows, where the judge expected none. Each sample that names a site names that one. So the judge has probably lost count there. **That is inferred**, and the record was not judged again |
| A named list had 49 rows for 50, four times | Not traced |
| Six replies came 1.0 to 1.45 s after their deadlines, four of them from starting peers | Not traced |

Those held rows had expired already, so [they are no longer held](bugs/expired-rows-were-held.md).

## Two more runs

A model tester ran seed 7342 at e8344253d, on eight cores. It failed in the same way: 68 of 1,538 answers differed. With a judge that knew of held posts, none of the same record did, and all 150 forgeries were still caught. So that cause is proved for this seed, and still inferred for the first, whose record is gone.

| the rest | what is known |
| --- | --- |
| A named list was one version behind, four times | On full cores a fetched version took over the judge's 3 s to be in force. Each read had the last good version. The tester's patch excused that, and another reader showed that it would also excuse a peer that is always behind. It is not applied |
| Nine alarms had not come | Their ticks had been refused, and were still owed when the run ended. In a run of the tester's own, 227 of 227 such alarms came. The judge cannot see what is owed |
| `not_noted` for fresh records, once | After a start, every earlier batch counts as old until it is noted. The shipper sends it again, and nothing is lost |
| Three newcomers were not ready within 45 s, and six replies were late | The cores were full. During the late replies the tester ran twelve more peers on them by mistake |

The judge now also knows that retention drops held records.

Seed 7451 ran at fb0c3165d, on eight cores and a wide-area network, with that excuse for lists. **All 147 promises that it reaches held,** and 1,896 answers were exact. The cores were busy: 330 owed questions and 140 healthy sites were excused as slow, and 204 late beacons were still waiting at the end.
