# Asking the missing sites gives a false all-clear

**Fixed.** A false all-clear. A model tester showed it at 4152a8b68.

**How it showed.** The flagship question lacked two of eight sites. "Ask the missing sites" gave a green "0 rows", since its threshold cannot hold over two sites. All eight gave 25 rows, where the first answer had 16.

**Cause.** `askMissing` addresses only the missing sites, even if answers cannot be added up.

**Fix.** The missing are asked alone only if the two answers plainly add up: one table is read once, with no `HAVING`, window, `LIMIT`, set operation, outer join or distinct count (`addsUpOverSites`). Otherwise the button says so, and all sites are asked for the same instant. A wrong guess on that side costs only work.

`muster query --missing-from` still asks just those sites, as its name and the manual say.

**Test.** `FollowUpsIT.aQuestionThatCountsSitesIsNotAskedOfTheMissingAlone`, and `onlyAnswersThatAddUpAreAskedOfTheMissingAlone`.

**Cost.** Such a question is charged again at the sites that had answered it.

**Attempt to break it.** A model tester went through the first report's steps in Chromium, and it was gone.
