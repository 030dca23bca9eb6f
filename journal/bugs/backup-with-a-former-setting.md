# A backup with a setting that is gone could not be restored

**Fixed.** Lost data, unless the archive was edited. A model tester found it.

**How it showed.** A site of 0.4.0 had `gateways = false`. It deleted that line and upgraded, as the changelog says. `muster restore` then turned its last backup down, and blamed the live configuration, which was sound.

**Cause.** A restore parsed the archive's copy of the configuration as strictly as a peer parses its own. So each setting that a release removes made earlier backups unreadable.

**Fix.** `FormerSettings` lists those settings, and the archive's copy is read without them. On a bare machine that file is put back unchanged, and the peer then names the line to delete. Ignoring every unknown setting would have been shorter, but a later release's backup may say in one where its files belong.

**Test.** `BackupTest.aBackupWithASettingThatIsGoneIsRestored`, with and without a live configuration.

**Cost.** None.

**Attempt to break it.** A model tester restored a backup of 0.4.0 with that setting, with and without a live configuration.
