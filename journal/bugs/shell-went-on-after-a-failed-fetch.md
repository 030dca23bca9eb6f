# The shell went on with an earlier answer or list after a failed `\fetch` or `\attach`

**Fixed.** Wrong answer. An independent model tester of the connectors found it.

**How it showed.** In a script, `\save` wrote the previous question's rows, and a question read the list that was to be replaced. A missing file was reported by its bare name.

**Cause.** Only a question cleared the last answer, and a list was replaced only on success.

**Fix.** Both commands first forget what they are to replace. The shell words a file's trouble as the other commands do.

**Test.** `ShellIT.aFailedFetchOrAttachLeavesNoEarlierAnswerOrListInItsPlace`.

**Cost.** None.
