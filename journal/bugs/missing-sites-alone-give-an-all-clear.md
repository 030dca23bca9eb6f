# Asking the missing sites gives a false all-clear

**Open.** A false all-clear. A model tester showed it at 4152a8b68.

**How it showed.** The flagship question lacked two of eight sites. "Ask the missing sites" gave a green "0 rows", since its threshold cannot hold over two sites. All eight gave 25 rows, where the first answer had 16.

**Cause.** `askMissing` addresses only the missing sites, even if answers cannot be added up.

**Likeliest fix.** Ask all the sites of such a question again, for the same instant.

**Test.** `FollowUpsIT.aQuestionThatCountsSitesIsNotAskedOfTheMissingAlone`, which is expected to fail.
