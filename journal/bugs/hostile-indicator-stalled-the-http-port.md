# A hostile line in a file of indicators stalled the HTTP port

**Fixed.** Crash or hang. It was found by an independent tester of the clients.

**How it showed.** A list with the one line `a://@a@a…/`, followed by U+2028, held the server's thread for over 9 s at 30 kB. Two of 900 kB held both threads for lists for over a minute.

**Cause.** The `.` in the pattern of a URL did not match Unicode's line separators, so the match failed at the end, and was tried again at each `@`. And short files were parsed on the server's own thread,
although 8 kB with 2,000 columns and 2,000 lines make four million values.

**Fix.** The pattern matches any character there, so it never goes back. Every file is parsed on the threads for lists.

**Test.** `IndicatorFileTest.aUrlIsReadInOnePass`. The choice of thread has no test of its own.

**Cost.** A short file can wait behind long ones, or get a 429 when too many wait (reasoned).

**Attempt to break it**, by an independent tester, on eaffaa10. Fourteen hostile files of up to 800 kB had runs of `@`, brackets, dots, colons, quotes and
spaces, other line separators, or 2,000 columns. Each got its reply within about a second.
