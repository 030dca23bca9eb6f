# Pivots followed the dropdown, and not their answer

**Fixed.** Wrong answer. An independent model tester of the console found it in Chromium, at 6c7137c4.

**How it showed.** After a local answer, a search of "the pact's flows" gave 0 rows of 408, and "Which sites saw it" one site of four. With the dropdown changed, a pivot sent a real address to the pact.

**Cause.** Every action took its scope from the form.

**Fix.** A pivot takes its answer's scope, and a local answer's menu is worded for our own logs. A search of the pact is never local.

**Test.** `WholeQuestionsIT.aPivotGoesWhereItsAnswerWentAndASearchOfThePactToThePact` and `theMenuOfALocalAnswerDoesNotSpeakOfOtherSites`.

**Cost.** To put a local pivot to the pact, an analyst changes its scope and asks again.
