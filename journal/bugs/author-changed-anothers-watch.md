# Whoever saved a question could change another's watch of it

**Fixed.** Security.

**Found by** a model tester, on real processes.

**How it showed.** The operator watched a question that an analyst had saved. She could not stop the watch. But she could replace its SQL, which then ran in the operator's name, start it again without its webhook, or delete it with the saved question.

**Cause.** Those three calls asked only whose the saved question was.

**Fix.** Every call that changes a watch goes through `StandingQuestions.checkMayChange`.

**Test.** `TokenLimitsIT.whoeverSavedAQuestionCannotChangeAnothersWatchOfIt`.

**Cost.** She cannot edit her own question while another watches it.

**Attempt to break it.** A model tester's edits, restarts and deletions as the question's author were refused.
