# An attached list is saved in a feed's place

**Open.** A wrong answer. A model tester showed it at 4152a8b68.

**How it showed.** A watch read the named list `indicators`. An analyst attached another list of that name, opened the watch, and changed only its interval. The watch then read the attached list, and removing its chip did not undo that.

**Cause.** `saved.js` saves every attached list whose name is in the SQL, and takes back those that the saved question has.

**Likeliest fix.** When a saved question is opened, rename an attached list that would hide its feed.

**Test.** `SavedWorkIT.aWatchStillReadsItsFeedThoughAListOfThatNameIsAttached`, which is expected to fail.
