# A standing question skipped ticks although it was catching up

**Fixed.** Owed answer. A model developer found it by running `StandingQuestionsIT` on one core beside three busy loops.

**How it showed.** Ticks took 1 to 2 s at first, with an interval of 1 s, and then less. The question posted `skipped` and `recovered` when it was only a few ticks behind.

**Cause.** The backlog was given up after 30 made-up ticks in a row, however short it was. Ticks that fall due meanwhile join it, so a short backlog can take more than 30 to clear.

**Fix.** That limit applies only once more than 30 ticks have been waiting at one time. So the most that a backlog can spend at once is unchanged.

**Test.** `StandingQuestionTest.aQuestionThatIsNeverFarBehindSkipsNothingHoweverSlowlyItCatchesUp`. `aQuestionThatKeepsFallingBehindSkipsToThePresent` holds the other side.

**Cost.** A question whose ticks always take a little longer than its interval now falls up to 30 intervals behind before it skips to the present. It used to skip sooner, and more often.

**Independent attempt.** After pauses, a model tester saw no backlog under 30 ticks skipped, and longer ones reported. Slow catching up was not reproduced.
