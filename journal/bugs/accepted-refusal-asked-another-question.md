# Accepting a refusal in the console asked another question

**Fixed.** Wrong answer. An independent model tester of the console found it in Chromium, at 6c7137c4.

**How it showed.** After "Ask the missing sites" was refused, its offer asked all eight sites at a new time, without the parameters. Beside the first answer, six counted twice.

**Cause.** A question's SQL, parameters, lists, scope, terms and time lived in different places, and each button carried over only some.

**Fix.** A question is one value, which `form.js` reads and writes only as a whole. The offer changes nothing of it but the coverage.

**Test.** `WholeQuestionsIT.acceptingARefusalKeepsTheSitesTheTimeAndTheParameters`.

**Cost.** None.
