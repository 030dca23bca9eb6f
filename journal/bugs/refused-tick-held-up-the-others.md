# A tick that stayed refused held up a standing question's other ticks

**Fixed.** Owed answer. An independent model tester of [the fix for refused ticks](refused-ticks-were-never-asked-again.md) found it. That fix caused the first case.

**How it showed.** A burst made a site decline three ticks. Later another site stored a late record. No event came, though the question said `answering`.
A model developer then found an older case: a missed tick that stayed refused held up the present ones, for up to an hour.

**Cause.** Past ticks are asked oldest first, and a refused one kept its turn. A refusal that comes from the data in its window never ends.

**Fix.** From the second failure in a row, a past tick is set aside, and the others go on. Those set aside are tried in rotation: one after each tick, and more while they are answered.
One that is forgotten first is reported as `skipped`. A missed tick that is refused leaves the backlog, and becomes a past tick, as a present one does.

Three simpler designs were rejected without being built. Giving up would lose a tick to a brief outage. At the end of the queue, it would never be asked while some site is always late.
Setting it aside at the first failure would repeat news after every such outage, since a late row seems to have gone in a tick that still lacks it.

**Test.** In `StandingQuestionTest`: `ticksThatStayRefusedHoldUpNoLateNewsAndEndAsSkipped`, `aTickThatWasLongRefusedIsAnsweredThoughASiteIsAlwaysLate` and `aMissedTickThatStaysRefusedDoesNotHoldUpThePresent`.

**Cost.** One more asking in each interval, for up to an hour. A late row may be reported twice, if a tick between its two reports was once answered and is now set aside.
