# The dropdown disagreed with the answer

**Fixed.** Wrong answer. An independent model tester of the console found it in Chromium, at 6c7137c4.

**How it showed.** After "Ask the missing sites", a pivot went to eight sites, and after Back to two.

**Cause.** That button set the scope of its request, and not of the form.

**Fix.** Whatever is asked is first put into the form.

**Test.** `WholeQuestionsIT.acceptingARefusalKeepsTheSitesTheTimeAndTheParameters` and `theScopeOfAnAnswerIsInItsHistoryAndItsPivots`.

**Cost.** None.
