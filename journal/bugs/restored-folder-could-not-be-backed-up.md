# A restored folder could not be backed up before its first start

**Fixed.** Owed answer. An independent model tester of the operator's tools found it, at 045c16adf.

**How it showed.** `muster backup` said that there is no `checkpoint.lock`.

**Cause.** Only a start made that file. A backup must not, since it may run as another user.

**Fix.** A backup holds the file.

**Test.** Each restore in `RemovalHistoriesTest` copies a backup that was never opened.

**Cost.** None. A folder from an earlier release's backup still needs one start.
