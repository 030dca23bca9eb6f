# An error of two lines replaced a short blocklist

**Fixed.** Missed hits. It was a lead of a model tester.

**How it showed.** A download left "Too many requests from", and an address on the next line, in a blocklist's file. That replaced a list of up to four entries amid words. It also replaced any list of the same size in bytes.

**Cause.** After a short list with words, any one line without an entry passed for its title. And a file of an unchanged size passed for unchanged.

**Fix.** A doubtful text may have only the title that its file had before. The bookmark also names the files that were beyond doubt, whose size then proves nothing.
Otherwise the last list stays in force, with a report and a gap.

**Test.** `BlocklistsTest.butNoPageReplacesIt` and `norDoesAnErrorOfTheListsOwnSize`. `aListUnderATitleCanBeEdited` guards the other side.

**Cost.** A new title over a list of one entry must follow a `#`. An error whose every line begins with an address [is worded as a list](error-reply-read-as-one-entry.md), and can still pass for one.

**Independent attempt.** A model tester got no error text into force. A list that is cut to one entry as its first change after the upgrade is refused, with a report and a gap, since 0.2.0 noted no title.
