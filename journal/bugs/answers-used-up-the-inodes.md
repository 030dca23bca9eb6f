# Other members' answers used up a site's inodes

**Fixed.** A broken promise, which cost logs. An independent model tester found it at 4152a8b68.

**How it showed.** 3,700 small answers took every inode, with 59 of 90 MB free. The site then refused 10 of 10 large batches.

**Cause.** The limits on answers counted only bytes.

**Fix.** A replica leaves a sixteenth of the inodes free, and at least 1,024. The rest count as room at the mean size of its copies, so the shares of sites, repair and `answers_nearly_full` all apply to them. Packing each range into one file would have changed the format.

**Test.** `ReplicaStoreTest.copiesLeaveTheLastInodesThoughBytesAreFree` and `ReserveTest.aStoreOpensAndTakesBatchesThoughNoInodeIsFree`.

**Cost.** One `statvfs` more for each copy.
