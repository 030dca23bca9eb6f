# Questions that waited kept their lists in no account

**Fixed.** Crash. An independent model tester of the guards found it, at 6c7137c4.

While one site was paused, 40 questions came, each with its own list of 15 MB that the SQL did not read. The asked peer, with 1g, ended. Local questions did the same.

**Cause.** A list was counted while it was parsed, and afterwards only if a plan for the pact read it.

**Fix.** `OpenQuestions` counts every question's text, lists and plan until its verdict. Beyond an eighth of the heap, one that adds over 16 kB gets a 429.

**Test.** `OpenQuestionsTest`.

**Cost.** A sweep of many large lists at once must retry.
