# A backup could replace the site's key

**Fixed.** Lost data. It was found by an independent tester of the operator's commands.

**How it showed.** `muster backup muster.toml site.key` wrote the archive over the key.

**Cause.** A file that is no archive was taken for a damaged one, whose replacement loses nothing.

**Fix.** The command refuses to write over any of the site's own files, by whatever path, even with `--force`.

**Test.** `BackupTest.anArchiveNeverReplacesOneOfTheSitesOwnFiles`, which fails without the fix.

**Cost.** None.
