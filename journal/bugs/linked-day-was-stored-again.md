# A day that a link had led to was stored again when it was compressed

**Fixed.** Doubled rows. Found by an independent model tester of the connectors.

**How it showed.** The pattern `fw-*` fitted daily files, their archives, and a link `fw-current.log`. 200 lines gave 300 rows. Lines that named a host were held instead.

**Cause.** The two names share one place in the file, and only the follower that stores a line notes that log. The other finds it by the inode, which the archive does not have.
So it read the archive from its start, as another device's.

**Fix.** A file that is among another source's rotations, and begins like a log that this source has read, is that log. Leaving symbolic links out of a pattern would not do: `rotatelogs -L` makes hard links.

**Test.** `PatternFollowerTest.aDayIsNotStoredAgainWhenItIsCompressed`, whose cases with `fw-current.log` fail without it.

**Cost.** None that is known.

**Checked.** An independent model tester found symbolic links exact, and did not try hard ones.
