# A withdrawn blocklist returned when its file was copied

**Fixed.** Wrong answer. An independent model tester of the operator's tools found it, at 1c9cc3873.

**How it showed.** A site was restored on a new machine, with its list copied by `cp -a`. The withdrawn list was in force again.

**Cause.** Its bar was a hash of the file's inode and times.

**Fix.** The bar is a hash of the list's entries.

**Test.** `BlocklistsTest.aWithdrawnFileStaysOutThoughItIsCopied`.

**Cost.** While a site has withdrawals, each list that it loads is hashed. Touching a file no longer brings its withdrawn list back: import it.

**Attempt to break it**, by an independent model tester of the fixes. The list returned under another name, which is its entries' reason. Now only the networks are hashed.
