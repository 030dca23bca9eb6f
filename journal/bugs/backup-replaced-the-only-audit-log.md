# A backup replaced the only copy of a lost audit log

**Fixed.** Lost data. It was found by an independent tester of the operator's commands.

**How it showed.** A site lost the folders of its audit log and its saved questions, but kept its logs. The next `muster backup` replaced the archive that had them, although the guide said that it would not.

**Cause.** The command compared only the batches and the files of the site's identity with the archive.

**Fix.** It also refuses if the audit log has none of the archive's files, and is under a quarter of its limit. A log drops entries only when it is nearly full.
A first version compared hours, so one new entry in the archive's last hour hid the loss.
Saved and standing questions that were lost look just like those that their owners deleted, so the guide now says that they are not compared. Nor is a loss of only a part of the audit log noticed, since the log trims itself.

**Test.** `BackupTest.aSiteThatHasLostItsAuditLogKeepsItsArchive`, which fails without the fix, and `anAuditLogThatWasCompressedOrHasMovedOnIsNotLost`.

**Cost.** Reasoned: an operator who deletes the audit log must give the next backup `--force`.

**Attempt to break it**, by an independent tester, on 5192752f, before the mends above. Repeated backups of a running and a stopped site were written, and one
after the loss of the audit log was refused. But once the site had answered one question in the hour of the archive's last entry, the backup replaced the only
copy.

**Another attempt**, by an independent tester of the last mends. On acaf6396, backups were written into an empty file, after the log was compressed, and after a
restore. One was refused after the log was deleted under the running peer, which had since written to it again.
