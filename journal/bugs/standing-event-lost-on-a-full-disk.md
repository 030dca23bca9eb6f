# A standing question's event that the disk had refused was lost in a restart

**Partly fixed.** Lost data. An independent tester suspected it, and a test confirmed it.

**How it showed.** A tick found news while the disk refused writes and the webhook was down. The peer was restarted, and the rows had left the question's window by then. The event was never posted, even if the disk had got room before the restart.

**Cause.** A failed write was only logged, and was not repeated before the next tick, which can be hours later.

**Fix.** The write is repeated each second. Until it succeeds, the question's `problem` says that a restart would lose its events. Room that is set aside for them, as the audit log has, has not been tried.

**Test.** `StandingQuestionTest.anEventThatTheDiskRefusedIsSavedOnceItHasRoom`. `norIsItLostIfThePeerIsKilledBeforeThat` is expected to fail.

**Cost.** Reasoned: one failing write a second for each such question.

**Still open.** If a peer's disk is full and a standing question's webhook is down, the question's new events are only in memory. A peer that stops before either has recovered loses them, and reports that news again only if the rows are still there.
