# An attached list is saved in a feed's place

**Fixed.** A wrong answer. A model tester showed it at 4152a8b68.

**How it showed.** A watch read the named list `indicators`. An analyst attached another list of that name, opened the watch, and changed only its interval. The watch then read the attached list, and removing its chip did not undo that.

**Cause.** `saved.js` saves every attached list whose name is in the SQL, and takes back those that the saved question has.

**Fix.** Opening a saved question renames an attached list that would hide a named one which it reads, and says so. Saving no longer takes an earlier list back if a named list has its name. A recipe's example gives way to a named list too.

**Test.** `SavedWorkIT.aWatchStillReadsItsFeedThoughAListOfThatNameIsAttached`, which now also demands that notice.

**Cost.** One more call when a saved question or a recipe is opened.

**Attempt to break it.** A model tester went through the first report's steps in Chromium, and it was gone.
