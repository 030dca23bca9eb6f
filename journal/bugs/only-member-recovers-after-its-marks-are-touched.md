# A pact's only member is `recovering` after its marks are linked or given to their own owner

**Open.** Owed answer. It was found by an independent tester of the last fixes, and came from [an earlier fix](only-member-that-was-copied-back-was-counted.md).

**How it showed.** The only member was stopped, and its folder was linked with `cp -al`, or given to the owner that it already had with `chown -R`. Nothing was put back. After its start it was `recovering`, and questions got 503. 3c3d73b1 answered them in full.

**Cause.** A site tells that its marks were copied back by the time at which the inode of one of them last changed. A new link or any `chown` sets that time too. An only member has no other member whose note could show that nothing is lost.

**Fix.** None was attempted. The earlier fix was kept, since without it a member that was copied back answers without its later batches, and says nothing.
The inode's number cannot take the place of that time, because `cp -a` onto existing files keeps the number.

**Test.** `RecoveryTest.theOnlyMemberIsIntactIfOnlyTheStampsOfItsMarksHaveChanged` is expected to fail.

**Still open.** A pact's only member is `recovering` at its next start after a hard link is made to the files in `site.key.marks`, as by `cp -al`, or after a `chown -R` that changes nothing. It has lost nothing, and `muster site accept-loss` ends that.
A start script that runs `chown -R` on that folder makes this happen at every start.
