# Refused batches gave the store's reserve away

**Fixed.** A hang. A model tester found it, in [the reserve for a full disk](full-disk-stayed-closed.md).

**How it showed.** A logger had filled the disk and kept trying to write, while a client retried its batches. The reserve fell from 16 MB to nothing within 11 s, or within three minutes if the logger wrote 500 kB a second. Withdrawals and erasures then got a 507.

**Cause.** Every turn borrowed before it knew whether it would write. So each batch that was about to be refused freed 4 MB for a moment, and four chores a minute freed all 16. What the logger took meanwhile was gone.

**Fix.** A batch borrows once it is known to have room. Chores that write nothing borrow nothing, and those that can wait do so while the disk is full. Only work that may make room, and an opening, gets the last 8 MB.

**Test.** `ReserveTest.whatWillWriteNothingLendsNothing` and `batchesLeaveHalfOfItToRemovalsThoughAnotherWriterTakesAllThatIsLent`. With the tester's slower logger the reserve stayed whole for three minutes, both removals worked, and 15 MB were left.

**What stays.** DuckDB makes its own files, so the room must be free for the length of a removal, and nothing tells the file system whose it is. The tester's faster logger, of 40 MB a second, lets the first removal through and takes the reserve during it. Stop such a writer first, or give the state folder a volume of its own.

**Cost.** If another writer has taken half of the reserve, batches are refused though the database has room inside it.

**Attempt to break it.** For another model tester the reserve stayed whole under a slow logger, and both removals worked after a kill.
