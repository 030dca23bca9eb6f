# The `pid_file` went before the store had closed

**Fixed.** Lost data. An independent model tester of large pacts found it, at 6c7137c4.

**How it showed.** A script that waited for the file to go saw the write-ahead log change afterwards. A copy made then could be torn.

**Cause.** Resources close in reverse order, and the file was registered after the stores.

**Fix.** It goes last, and only if it still names this process.

**Test.** None yet.

**Cost.** None.
