# A token could not be revoked on a full disk

**Fixed.** A hole. A model tester found it.

**How it showed.** `muster token revoke` said only "No space left on device", and the token went on working.

**Cause.** The file of tokens is replaced by a new one, which needs room.

**Fix.** If that fails, the token's line is made a comment in place. The next change drops it.

**Test.** `TokensTest.aTokenIsRevokedThoughNoNewFileCanBeWritten`.

**Cost.** None. A file system that copies on write may still need room for that byte.

**Attempt to break it.** For a model tester the token stopped at once with no free block or inode, also with CRLF or indented lines. If the lock file has been deleted and no inode is free, the command still fails aloud.
