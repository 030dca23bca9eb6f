# A backup could replace the site's key

**Fixed.** Lost data. It was found by an independent tester of the operator's commands.

**How it showed.** `muster backup muster.toml site.key` wrote the archive over the key.

**Cause.** A file that is no archive was taken for a damaged one, whose replacement loses nothing.

**Fix.** The command refuses to write over any of the site's own files, by whatever path, even with `--force`. Without that option, it replaces no other file that does not begin like an archive, such as a steward's key.

**Test.** `BackupTest.anArchiveNeverReplacesOneOfTheSitesOwnFiles` and `norAnyOtherFileThatWasNeverAnArchive`, which fail without the fix.

**Cost.** An archive whose first bytes are damaged is replaced only with `--force`.

**Attempt to break it**, by an independent tester, on 5192752f, before the mends above. The key, the token and the charter were refused as targets, also through
a symbolic link, a hard link and `..`, and with `--force`. A file in `site.key.marks` and a steward's key were still overwritten.
