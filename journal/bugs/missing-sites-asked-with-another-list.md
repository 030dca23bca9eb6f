# The missing sites were asked with another list

**Fixed.** Wrong answer. An independent model tester of the console found it in Chromium, at 6c7137c4.

**How it showed.** With another list attached under the same name, "Ask the missing sites" gave 0 rows where the first list gives 5. So did the time picker and `--missing-from`.

**Cause.** Lists were matched by name alone.

**Fix.** A follow-up takes its answer's own lists. For an answer from elsewhere it finds them by their hash, or asks nothing. The peer computes that hash, in `POST /v1/list-hashes`, so that the lists' encoding exists once.

**Test.** `WholeQuestionsIT.anAnswerIsFollowedUpWithItsOwnListOrNotAtAll` and `ScopedQuestionsIT.theMissingAreAskedWithTheSameListOrNotAtAll`.

**Cost.** One more call in the API.
