# Under churn, a standing question reported no fall

**Partly fixed.** A wrong answer.

**Found by** a model tester, by reading.

**How it showed.** If every answer lacked other sites, a count that fell from 100 to 10 was not reported. Nor was a rise of under a quarter.

**Cause.** An answer does not say which site gave what, so a missing site could explain any fall.

**Fix.** Both ticks are asked as one question (`TwoInstants`). It has one manifest, so a difference in it is real, for any aggregate. It is never stored. The keys that differ are marked, and the latest tick is asked again to report them with an ordinary answer's ID. If there is no room for that, the next tick does.

**Options that lost.**

- [Asking the two ticks again](changes-were-hidden-or-invented.md), one after the other, needs coverage to hold still. This replaces it.
- Asking each of just the other's sites, by name, proves a change only if more sites give a larger number. That is false for an average or a minimum. Not built.
- `EXCEPT` between the two needs no further column, but takes the last digit of a sum of doubles for a change. Not built.

**A wrong guess.** At first a comparison waited until nothing was owed. With a late record at each tick and no budget to spare, no fall had been reported after 30 ticks. Now it goes first after ten.

**Attempt to break it.** A model tester let the fall happen at a site that was away. The one comparison lacked that site and found nothing, and no other was asked. Now a comparison stays owed for each site that it, or a tick, has lacked. If values are still unreported when that site is back, it begins at the site's last tick. A key that has truly changed since then can so be reported a second time. The first form of that let each lacking site inherit the comparison's start, which under churn then never moved, so one true change was reported for ever. Test: `StandingQuestionTest.andThoughItHappenedAtASiteThatWasAway`.

**Test.** `StandingQuestionTest.aFallIsFoundThoughEveryAnswerLacksAnotherSite`, `andThoughLateRecordsTakeAllTheRoomForPastTicks` and `noChangeIsInventedThoughEveryAnswerLacksAnotherSite`. The scripted pact had to learn the new question. `StandingQuestionsIT.twoTicksOverOtherSitesAreComparedInOneQuestion` asks it of real peers.

**Cost.** Without `--only-new`, a tick whose values and sites both differ costs a question of twice the size, and one more tick if anything has changed. In a large pact that is most ticks. They are paced like any past tick, so a watch that is at its limit is asked half as often. That was not measured at scale.

**Still open.** A question without `now()` has no earlier instant, and is still judged by growth alone. `StandingQuestionTest.andThoughTheQuestionHasNoNow` shows it. No fix has been tried. One would have to read each site at the snapshot of the earlier tick.
