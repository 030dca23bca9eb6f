# A disk that logs had filled stayed closed after they expired

**Fixed.** A hang. Two independent model testers found its two forms at 4152a8b68.

**How it showed.** Logs filled a disk, and audit entries took the 32 MB that the store had left. Once half of the flows had expired, one row still got a 507. Elsewhere another program left 200 kB, and the withdrawal that would have made room was refused eight times, since the batch log had to be moved first.

**Cause.** Freeing room takes room, and the store's reserve was only a number that other writers did not know.

**Fix.** `Reserve` holds 16 MB of it as sixteen files. On a full disk a turn deletes them, and writes them again afterwards. A batch may borrow a quarter, and removals, upkeep and an opening all of it. That frees inodes too. With over 1 GB free, a small store holds only a quarter of its own size, since a test machine may run thousands.

The first version took back only whole megabytes. A writer that took every free byte between batches then got up to a megabyte of the reserve each time, and the site closed again. So the last file may be a part. Teaching the audit log to stop early was not chosen, since other programs would not.

**Test.** `ReserveTest`, which needs root to mount a small disk.

**Cost.** Up to 16 MB of the disk. While it is full, each batch writes 4 MB more. The database's file seldom shrinks, so an audit log that has used up its own reserve still needs room from the operator.

**Attempt to break it.** A model tester had another program fill an ext4 disk again and again, also between a kill and the start. Both starts and all four removals worked, and the rows stayed right. That program got 5 MB of the reserve during a start, for good. With less room than the store keeps free, batches stayed refused and the removed rows' bytes stayed, as `deletion_failing` said.
