# One late batch made a standing question spend most of an hourly budget

**Fixed.** An independent model tester found it while trying to break [the fix for late records](standing-question-missed-late-records.md), which caused it.

**How it showed.** A quiet question was asked every 2 seconds. A batch with 2,000 sources came 65 seconds late, and 25 seconds later 7% of that site's `disclosed_rows` was left.

**Cause.** A past tick was priced as the last present one, whose answer was empty. So 30 full answers could be asked for at once.

**Fix.** Each past tick adds its own cost to the debt. None is asked while the debt would take half an hour of the question's share to pay, which is at most a quarter of a budget.

**Test.** `StandingQuestionTest.costlyPastTicksOfACheapQuestionKeepToHalfOfTheBudget`.

**Cost.** Late news waits behind costly past ticks. Those that are forgotten before their turn are reported as `skipped`.
