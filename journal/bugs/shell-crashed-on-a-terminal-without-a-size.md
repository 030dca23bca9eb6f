# The shell crashed on a terminal that had no size

**Fixed.** Crash. An independent model tester of the operator's tools found it, at 6c7137c4.

On a terminal of 0 rows and 0 columns, the first answer ended the shell with `OutOfMemoryError`.

**Cause.** Any text is higher than such a screen, and JLine's pager fails at that size.

**Fix.** A terminal without a size is printed to, as a dumb one is.

**Test.** `PagerTest`.

**Cost.** It shows no line of progress either.
