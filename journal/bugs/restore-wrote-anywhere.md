# Restoring a tampered backup created any file that the archive named

**Fixed.** Security. It was X13 in the review of f9e5d496.

**How it showed.** The archived configuration named a path under `cron.d` as `admission`, and `muster restore` created it with the archive's
bytes.

**Cause.** If the configuration was missing, the paths came from the archive.

**Fix.** In that case the site's files must lie directly beside the given configuration. So must the state folder, unless it is called
`state` or `muster`, since the archive could otherwise fill any empty folder. Anything else is refused before the first write, unless the
operator adds `--trust-paths`.

**Test.** `BackupTest.anArchiveCannotChooseWhereFilesAreWritten`.

**Cost.** A site with another layout needs that option on a bare machine.

**Attempt to break it.** Archives that named `.bash_profile` as the key, or `.ssh` as the state folder, were run and were
accepted, since those lie beside a configuration in a home folder. Now the files must also have the names that Muster gives them,
and the state must be in `state` beside them or in `/var/lib/muster`
(`BackupTest.anArchiveCannotChooseNamesBesideTheConfiguration`, which fails without that).
