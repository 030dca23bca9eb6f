# A standing question never reported a record that came after its window

**Fixed.** Wrong answer. An independent model tester of the fixes found it.

**How it showed.** A record was held, or arrived late, for longer than the question's window. No tick read it, and no event said so.

**Cause.** Ticks were asked again only for a `not_stored` gap. A record that has not arrived leaves no gap.

**Fix.** Each tick says how long ago the last one began. Each site replies with the span of the ticks that would have read what it has stored since, before the window. Those are asked again.
That replaces the rule for gaps. Flows are dated by their start, so some site is always late. Going back as for missed ticks would then hold up the present and repeat old news. So only a few
follow each present tick, and the question remembers when it had each of its last 5,000 keys.

**Test.** `StandingQuestionsIT.itReportsARecordThatIsStoredAfterItsTimeHasLeftTheWindow`, `StandingQuestionTest.ticksThatAreAskedAgainRepeatNoNewsAndDoNotHoldUpThePresent` and the one after it.

**Cost.** Each tick takes a few more statements at each site. While records keep coming late, a cheap question is asked up to five times as often, and one that is already slowed gets a quarter slower. Giving each present tick at least one past one was tried, and doubled its interval.
