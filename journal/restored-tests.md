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

## A second reading of the promises' judge

897bdb3aa was read, and not run. It takes back the seven leniencies that it claims. It also adds these, which its message does not name and which are still there:

- A site with a thin uplink may be `late` or `overloaded` on idle cores. If it asks, or is one of those that a refusal names, the whole refusal is excused, also for the sound sites in it. Both are counted as "on busy cores".
- Any probe may get a 429, also one without a token or a right.
- `lost_logs` may stand for `not_listening`, and after a lost disk more counts of rows pass for a follower that spared its erased lines. Each mends a false breach.
- The two seconds of a site that is cut off are excused if the machine's load was not sampled just then.
