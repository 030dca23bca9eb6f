# A watch owed less than it had missed

**Partly fixed.** Three kinds of missed alarm, with no word.

**Found by** a model tester, on real processes.

| how it showed | cause | fix |
| --- | --- | --- |
| A threshold over `ts >= date_trunc('minute', now())` was crossed only with a record that came just after its minute | The site adds the window's present length to a late record's time. Such a window is then at its shortest | The watch works out when its own window lets the record go (`Window.lastHolding`) |
| A site was down when a watch began, and had a match in the first window | The first tick owed only its instant, though it stands for a window of records | It owes the window |
| A source had to be seen at two sites, which restarted in turn | The tick was asked again for the first while the second was down, and the second had been read already | Such a time is `piecemeal`, and is asked once more when no site is missing but those that still owe it |

**An option that lost.** Owing every site that a repeated tick lacks is two lines. But in a large pact each repeat lacks some, so nothing would ever be paid, and all would end as `skipped`. It was not built.

**Test.** `StandingQuestionTest.aLateRecordIsOwedUntilAWindowThatBeginsAtTheHourLetsItGo` and `aThresholdThatNeedsTwoSitesIsFoundThoughTheyRestartInTurn`, and `AlarmsTest.aSiteThatIsAwayAtFirstIsOwedForAllOfTheFirstWindow`.

The oracle now also draws a threshold that needs two flows, at any sites and stored at any times (`AlarmsTest.aThresholdIsFoundThoughItsRecordsAreLateAndItsSitesAwayInTurn`). With the third bug planted, 5 of 14 seeds failed, and those are kept. With the first planted none did, so only its own test guards it.

**Cost.** A rolling restart has a threshold's ticks asked once more.

**Still open.** Sites that are not all back together within a day are never read together, and that is not reported: each answer named whom it lacked, and met the minimum coverage. `StandingQuestionTest.andThoughTheSecondStaysAwayForOverADay` shows it. Posting such ticks as `skipped` is one line, but a large pact is never whole, so every threshold would post that for ever and hide the real skips. It was not built.
