# The missing sites were asked with another named list

**Fixed.** A wrong answer. A model tester showed it at 4152a8b68.

**How it showed.** An answer that read a named list lacked a site. The feed then dropped an address that this site had met. `muster query --missing-from` gave no rows, and said nothing of the list.

**Cause.** Hashes were compared only for attached files. The peer then added the named list's present version. The console had the same fault.

**Fix.** Both compare the new answer's `lists` with the earlier one's, and show no rows if one differs.

**Not chosen.** A new field, by which a question states the hashes that it expects. It would spare the question, but add to the API. Looking at the list first would race with its refresh.

**Test.** `PartialAnswersIT.theMissingAreAskedWithTheSameNamedListOrNotAtAll`, and its namesake in `FollowUpsIT`. The tester's script is now turned down.

That test's first answer lacked two healthy sites, when it paused the site that the test before it had. A first guess, that a peer's first question with a list is slow, was wrong. Six real peers on two cores, with a deadline of 4 s and `min_coverage` 0.5, did the same without a list: in 7 of 15 repeated pauses of a site, and in none of 5 first ones, the same two others were `late` with it. At cdb32c379 it was 7 of 15 too. The cause has not been sought. The test now pauses another site.

**Cost.** The missing sites have been asked by then, and charge for it. After a refresh that changes the list, all sites must be asked again.
