# A feed's empty reply emptied the blocklist

**Fixed.** Wrong answer. An independent model tester of the connectors found it, at 6c7137c4.

**How it showed.** One feed replied 200 with no body, and another with only `# Too many requests`. The list fell from 200 entries to none, and no source had trouble.
An error page was reported, but overwrote the good copy, and so held up the site's other lists until the next refresh.

**Cause.** Any 200 replaced the copy, unread.

**Fix.** `FeedFetcher` reads a download to its end first. One that is unreadable or has no entries is a failed fetch.
So is one that announces no length and ends inside a line, if the copy does not.
A file that a failed `curl -o` has left empty is refused too. One that has always been empty is not.

**Test.** `BlocklistsTest.aReplyThatIsNoListDoesNotReplaceTheCopy`, `norDoesOneThatBreaksOff` and `aFileIsEmptiedOnlyOnPurpose`.

**Cost.** A feed that really has no entries is reported and fetched each minute, and its last entries stay until it has some or is removed.
A file is emptied by leaving a comment in it. A reply without a length that breaks off just after a newline still passes for whole.
