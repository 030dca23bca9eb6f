# A blocklist that was replaced by a file of the same size and time was never reloaded

**Fixed.** Wrong answer. It was found by an independent tester of the clients.

**How it showed.** One address of a list was changed, by a tool that gives all its files one time. Answers kept the old address, also after a restart.

**Cause.** A list's version was only its files' paths, sizes and times of last change.

**Fix.** It has their inode numbers and ctimes too.

**Test.** `SourcesTest.aBlocklistIsReplacedByOneOfTheSameSizeAndTime`, which fails without the fix.

**Cost.** Reasoned: the list is loaded once more after the upgrade, and when a file's owner or mode changes.

**Attempt to break it**, by an independent tester of the connectors, before the mends above. On 658110ae, one of 61 lists was rewritten in place, swapped by a
link, and changed while the peer was killed, always with the same size and time. Each was reloaded, and a change of mode did no harm.

**Another attempt**, by an independent tester of the last mends. On acaf6396, a list of equal size and time was rewritten, swapped by a link and changed while
the peer was down. Each was reloaded.
