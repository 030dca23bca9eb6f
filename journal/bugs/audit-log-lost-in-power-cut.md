# A loss of power erased an hour of the audit log, and gave askers their budgets back

**Fixed.** Lost data. It was S8 and P4 in the review of f9e5d496.

**How it showed.** After a restart or the turn of an hour, a loss of power left the closed hour's files
empty. Entries from ten seconds before were gone too, and so were their charges, which are rebuilt from the log.

**Cause.** `AuditFiles` synced nothing. When it closed an hour, the deletion of the open file could reach
the disk before the compressed files did.

**Fix.** Every append is synced, and so is the folder when the file is new. Closing syncs each compressed
file and their folder, renames it, syncs the parent, and only then deletes the open file. Of the relatives,
a kill between the rename and the deletion no longer doubles the hour: every open file has a name of its own,
its closed folder takes that name, and a file whose folder exists is not read. An append that fails is cut
off again before it is repeated. Deletions that were not synced are in [confirmed-files-not-synced.md](confirmed-files-not-synced.md).

**Test.** `AuditFilesTest.everyAppendIsSyncedAndSoIsTheNameOfANewFile`, `aClosedHourIsSyncedWithItsName` and
`aCrashBeforeTheOpenFileIsDeletedDoublesNothing`.

**Cost.** Closing an hour takes one sync for each asking site, on a thread for which no question waits
(reasoned). Open files and closed folders have a random part in their names. The earlier names are still read.

**Attempt to break it.** A real peer lost power twice, once while it wrote to the reserve and once after the reserve had been compressed, and no release was missing. The order of the syncs when an hour is closed was read, and is sound.
