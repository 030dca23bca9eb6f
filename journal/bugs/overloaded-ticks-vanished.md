# One or two overloaded ticks were neither made up nor reported

**Fixed.** Wrong answer. An independent model tester of the fixes found it.

**How it showed.** News that only such a tick would have seen was lost without an event.

**Cause.** An overload is reported at its third tick, and the retry was for the present.

**Fix.** An overloaded tick counts as missed, so it is made up or reported as `skipped`.

**Test.** `StandingQuestionTest.overloadedTicksAreMadeUp`.

**Cost.** Up to 30 ticks follow the end of an overload.

**Attempt to break it**, by an independent model tester of the fixes, on the change that also [asked ticks again for late records](standing-question-missed-late-records.md). None of its finds concerns this part, which was kept when the rest was undone.
