# A restore made a feed's old copy pass for fresh

**Fixed.** Wrong answer. An independent model tester found it at 4152a8b68.

**How it showed.** After a restore the site was back on the old list, and did not fetch its feed for a whole interval. It showed no gap.

**Cause.** The age of the copy was its file's time of last change, and a restore writes every file anew. The damaged note of a listener's outage was dated by its file's birth, in the same way.

**Fix.** The time of the fetch is the content of a file beside the copy. No backup holds that file, so a restored site fetches at once. A damaged note of an outage begins no later than the last batch.

**Test.** `BlocklistsTest.aCopyIsAsOldAsItsFetchWhateverItsFileSays`.

**Cost.** One early fetch of each feed, at the upgrade.
