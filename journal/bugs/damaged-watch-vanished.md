# A standing question whose file was damaged vanished

**Fixed.** A false all-clear.

**Found by** a model tester.

**How it showed.** By reading: at the next start it was gone, with one line in the log.

**Cause.** Files that could not be read were passed over.

**Fix.** It is listed as paused under its saved question's name, and is the problem `watch_failing`, until it is started again or stopped.

**Test.** `StandingQuestionTest.aDamagedFileIsAProblemUntilTheQuestionIsStartedAgain`.
