# A standing question never reported a record that came after its window

**Open.** Wrong answer. An independent model tester of the fixes found it.

**How it shows.** A record is held, or arrives late, until the ticks at which it mattered have passed. No tick reports it, and no event says so.

**Cause.** Ticks are asked again only for [a `not_stored` gap](ticks-ran-before-their-records.md). A record that has not arrived leaves no gap.

**What was tried.** In 90faeced7, each tick said in a new term how long ago the last one began. Each site replied with the span of the ticks that would have read what it had stored since, before the window.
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

**What is left to try.** Sites would tell the times of all that they have stored since the last tick, without a new field in the query. The asker would keep the times and values of its ticks,
and ask those again until the site that told is covered, with each scan ending at the tick's time.

**Test.** `StandingQuestionsIT.itReportsARecordThatIsStoredAfterItsTimeHasLeftTheWindow` is expected to fail. Without the change, all three kinds have its cause.
`StandingQuestionTest.ticksAddNothingToTheSavedTerms` and `aValueThatASiteStoredLateIsReportedAsChanged` guard against the first and the third new bug.
