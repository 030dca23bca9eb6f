# A file that is rotated away under a pattern is lost

**Open.** Lost data. A model tester showed it at 4152a8b68.

**How it showed.** A pattern followed `current/*.log`, where `current` led to each day's folder. During a stop over midnight, a quiet host wrote its only file. None of its ten lines was stored, and there was no gap.

**Cause.** A name's rotations are sought only when it has a live file, and this name never had one again.

**Likeliest fix.** At the start, also list the folder that the pattern led to before. Read its unknown files, or state `unwatched` for the stop.

**Test.** `UnusualLogsTest.aHostsOnlyFileIsLeftInYesterdaysFolderDuringAStop`, which is expected to fail.
