# A peer that could not start sometimes did not say why

**Fixed.** A missing message. It came with the queue in front of the log, and was never released.

**How it showed.** On a crowded machine, `UpgradeIT.aPeerSaysThatItsFilesAreTooNewAndLeavesThemAlone` found a peer's standard error empty. Earlier runs had passed.

**Cause.** The queue was drained when the start failed, but the command line prints the reason after that. It went into the queue, and the process ended before the queue's thread had run.

**Fix.** A start that fails gives standard error its own stream back.

**Test.** `MainTest.aPeerThatCannotStartHasSaidWhyBeforeItEnds`, which counts only what the command's own thread writes.

**Cost.** Such a peer waits for a reader of its log that has stopped, where it would have ended.
