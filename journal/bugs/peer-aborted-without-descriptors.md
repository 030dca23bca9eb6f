# A peer aborted when it had no file descriptors, or could not delete a spilled file

**Fixed.** Crash or hang. It was found by an independent tester of the core.

**How it showed.** Five peers answered heavy groupings while each was left without descriptors for seconds at a time. Three or four ended with SIGABRT and "Attempted to dereference unique_ptr that is NULL".
A read-only disk or one without inodes only fails the work that spills. But if the disk stopped taking changes during a spill, the process aborted soon after, with "Could not remove file".

**Cause.** Both are exceptions in destructors of DuckDB 1.5.6, which Java cannot catch. The first has nothing to do with spilling. Each time that a database is opened, DuckDB reads `/proc/self/cgroup` to learn how much memory there is,
even if it is given a limit. If that fails, `~DatabaseInstance` uses an allocator that has not been made yet. A worker opens a new database after each failure, so a failed spill led straight to it.
The second is in `~TemporaryDirectoryHandle`. It ignores errors when it removes a folder that its own database has made, but not when it empties one that was there before.

**Fix.** DuckDB reads no such file if it is told the number of threads, and finds the amount of memory in the variable `SLURM_MEM_PER_NODE`. `DuckDbSettings` sets that variable in its own process, to what the JVM has found.
The conversion of Parquet now gives its threads too. Before a worker or the store opens a database, the folder that it spills to is removed. If that fails, the worker computes in memory alone and tries again
for its next piece of work, and the store fails to open, as it does for any other file that it cannot write.

**Test.** Both tests of `WorkspaceUnderFaultsTest`, whose process aborts without the fix, and `SiteStoreTest.whatAKilledProcessHadSpilledIsRemoved`.

**Cost.** The fix depends on the order in which this version of DuckDB looks for the amount of memory, which the test holds it to. While spilled files cannot be deleted, a worker opens a database for each piece of work. This is reasoned.

**Attempt to break it**, by an independent tester, on 05121071. They left a peer without descriptors eight times under writes, groupings and failing questions,
with nonsense in the Slurm variables, and ran the first case again. No peer ended, every answer was right, and each confirmed batch was there once after a kill.
Leftover files or a link at the store's spill folder are removed without harm to the link's target, but a file system that is mounted there now keeps the peer
from starting.
