# The shell dropped a pasted `\local`, and asked the pact

**Fixed.** Disclosure. A model tester of the clients found it on a real terminal, at 858fac0c7.

**How it showed.** A comment, `\local` and two questions were pasted. The first question failed at the backslash, and the second went to every site. Typed or piped, the same text stayed local.

**Cause.** A paste is one line to the line editor, and the shell looked for a command only at a line's start.

**Fix.** `TypedStatements` cuts all input into statements and commands, as psql does. A `\local` or `\only` that is not carried out puts the scope in doubt, whether it failed, was misspelt, or was dropped after an earlier error in its block.

**Test.** `TypedStatementsTest.aPastedBlockHasItsCommands`, and `ShellIT.nothingIsAskedAfterAScopeThatFailed`.

**Cost.** None.

**Attempt to break it.** A model tester piped 16 forms of a scope into the shell. [Two kinds](failed-set-was-overlooked.md) that a user of psql would type let the next question go to every site. No terminal was used.
