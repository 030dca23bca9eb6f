# While a site was away, a row that came back in a late record was not reported

**Fixed.** Wrong answer. An independent model tester found it while trying to break [the fix for late records](standing-question-missed-late-records.md).

**How it showed.** One site of three was down throughout. Two scanners appeared, went and came back. The one whose record came late was not reported again.

**Cause.** A past tick was compared with all ticks since the last that covered every site. In a large pact hardly any does.

**Fix.** `PastTicks` remembers which sites each tick lacked. As for a present tick, a row has gone once a tick lacks it though it covers the sites that it was last seen over.

**Test.** `StandingQuestionTest.aRowThatComesBackLateIsNewsUnlessItWentWithASite`.

**Cost.** The missing sites count towards what a question may remember: with 100 away, 500 empty ticks in place of 1,000.
