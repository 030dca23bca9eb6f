# Two switches misread their arguments

**Fixed.** Wrong answer. An independent model tester of the clients found it, at 045c16adf.

**How it showed.** `set_config(…, 'on')` outlasted its transaction. In the shell, a second `\local on` sent questions to every site.

**Cause.** The first took only words that begin with t for true. The second ignored its argument, and toggled.

**Fix.** `set_config` reads its flag as settings are read. A shell command that takes nothing rejects an argument. A piped script went on after that, so nothing is asked after a failed `\local` or `\only`.

**Test.** `PostgresServerTest.aLocalSetConfigEndsWithItsTransaction`, and `ShellIT`.

**Cost.** None.
