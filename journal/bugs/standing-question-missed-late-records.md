# A standing question never reported a record that came after its window

**Fixed.** Wrong answer. An independent model tester of the fixes found it.

**How it showed.** A record was held, or arrived late, until the ticks at which it mattered had passed. No tick reported it, and no event said so.

**Cause.** Ticks were asked again only for [a `not_stored` gap](ticks-ran-before-their-records.md). A record that has not arrived leaves no gap.

**The first fix.** In 90faeced7, each tick said in a new term how long ago the last one began. Each site replied with the span of the ticks that would have read what it had stored since, before the window.
Those were asked again, in place of the rule for gaps. Flows are dated by their start, so some site is always late, and going back as for missed ticks would hold up the present and repeat old news.
So at most four followed each present tick, and they reported only keys that they did not have before. A cheap question was asked up to five times as often, and a slowed one got a quarter slower.

**Attempt to break it**, by an independent model tester of the fixes, on real processes. The change caused three bugs that plain use would meet, so it was undone:

- A site of 0.2.0 takes no part in a query with a term that it does not know. During an upgrade it was `outdated` in every tick but the first.
- A past tick whose window has no `ts <= now()` read up to the present. So any late record gave false alarms, and repeated old news.
- Past ticks compared no values, so a count never reported what a paused collector had stored late. The rule for gaps does.

It also still missed three kinds of late record:

- One that is within the scan's range, but mattered only to earlier ticks: the second site of a threshold, after the first has left the window.
- One whose site is away while its tick is asked again.
- One in a window of whole minutes, made with `date_trunc`. Sites took every window to slide with `now()`, so the wrong tick was asked.

**Fix.** It answers each of those six:

| the first fix | now |
| --- | --- |
| A new term | A tick names an earlier one in the query's field 32, which 0.2.0 knows and ignores. Each site remembers the batch that it read for that tick. After a restart it goes by the ledger's times |
| Read up to the present | [A past tick's logs end at its time](past-tick-read-up-to-the-present.md) |
| Compared no values | `PastTicks` keeps each tick's time, keys and values, and the same times are asked again |
| Sought only before the window | Sites tell of all that is dated before the tick |
| Forgot sites that were away | Ticks that lacked a site are asked again when it is back, and sites are asked what they have stored since it left |
| Worked out which ticks had read a record | All ticks from the record's time on are asked. So one mark is all the schedule that there is, and the rule for gaps is gone |

Asking every tick again at growing ages would need no word from the sites. It was not built: it costs a quiet pact seven times the ticks, and says nothing of a record that comes after the last try.

**Test.** `StandingQuestionsIT.itReportsARecordThatIsStoredAfterItsTimeHasLeftTheWindow`, which was an expected failure. In `StandingQuestionTest`, those from `ticksAreAskedAgainOnceASiteHasStoredTheirRecords`
to `recordsThatAreAlwaysLateAreAllReportedWithinHalfOfTheBudget`.

**Cost.** Flows are dated by their start, so in a busy pact some are always late. A cheap question is then asked three times as often, and one that its budgets had slowed gets half as fast.
A count is reported again for each past tick that it changes in. A site that has stored anything runs two more statements for each log of a tick. A question's file can grow by about a megabyte.
A site of 0.2.0 [tells nothing](late-record-missed-at-a-site-of-the-last-release.md). As the root, it also dropped what the others told, and 16 of 20 late records were missed in a rolling upgrade. Now the sites are asked again once another is the root.

**Attempt to break this fix.** An independent model tester found three bugs, all now fixed: [a window only in `HAVING`](late-record-missed-without-a-window-in-where.md),
[a late repeat while a site is away](late-repeat-missed-while-a-site-was-away.md), and [past ticks that overspent a budget](past-ticks-spent-the-hourly-budget.md).
