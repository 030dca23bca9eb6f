# A standing question hid or invented changes

**Fixed.** A wrong answer. [What stayed](changes-under-churn-are-hidden.md) is fixed too.

**Found by** a model tester, on real processes.

**How it showed.** A count fell from 100 to 10 just as a site without such rows stopped, and that was not reported. A count that was always 15 was reported as 10, since five of its records were dated ahead.

**Cause.** Answers over unlike sites were judged by growth alone. Present ticks read records that were dated ahead, and past ones did not.

**Fix.** Every tick ends at its own time. If a value and the sites have both changed, the last two ticks are asked again, and compared if they then cover the same sites. If they never do, as under a large pact's churn, only a rise of over a quarter is reported.

**Test.** `StandingQuestionTest.aChangeIsFoundThoughASiteWithoutSuchRowsLeftAtTheSameTime`, and `StandingQuestionsIT.aCountLeavesOutARecordDatedAheadInPresentAndPastTicksAlike`. The finder's script still demands 15 at once. A tick that ends at its own time rightly has 10 until the other five records' time has come, so the second test replaces that half.

**Cost.** Two more questions after such a tick, when nothing else is owed.

**Attempt to break it.** A model tester who had not written the change judged the finder's script, and agrees that its second half is wrong. It demands that a tick count records dated after its own time. The new test is as strict about invented changes: it fixes every event, while past ticks are asked again. It does not wait for the record's time to come, which only `AlarmsTest` does. So the script was run on real peers with that wait, and with exactly 10 and then 15 demanded. It passed, and so did its unchanged first half.
