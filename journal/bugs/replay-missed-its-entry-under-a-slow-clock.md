# A replay missed its audit entry if the site's clock had been slow

**Fixed.** Owed answer. An independent tester suspected it, and a test confirmed it.

**How it showed.** A site's clock was over an hour behind the asker's and the records'. A replay then said that the audit log no longer had the question, and could not compare the rows with the signed hash.

**Cause.** `LoggedRelease.find` read the log only from an hour before the question, but entries are dated by the site's own clock.

**Fix.** If it finds nothing there, it reads the whole log.

**Test.** `LoggedReleaseTest.anEntryIsFoundThoughTheSitesClockWasSlow`, which fails without the fix.

**Cost.** Reasoned: the replay of a question that really has left the log reads all of the log.
