# A restore brought back rows that had been replaced

**Fixed.** Wrong answer. An independent model reader of the known limits found it, at 6c7137c4.

**How it showed.** `--replace` withdrew 100 rows. After a restore beside intact marks, all were back.

**Cause.** Replacements were left out of the journal on purpose, since a backup lacks the new rows.

**Fix.** They are journalled like any withdrawal. The new rows are lost like any batch after the backup.

**Test.** `CorrectedImportsTest.aBackupFromBeforeAReplacementLosesTheOldRows`.

**Cost.** The file must be imported again.
