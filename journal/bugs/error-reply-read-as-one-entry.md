# A feed's error that named an address replaced its list

**Fixed.** Wrong answer. An independent model tester of the fixes found it, at f2ab132cd.

**How it showed.** A 200 that said "198.51.100.8 has exceeded its download limit" replaced 200 entries by that address. So did a page with the address on a line of its own. A file with only a newline emptied its list in silence, and so did the import of an empty one.

**Cause.** Any text with one entry passed for a list, and only a file of no bytes for an empty one.

**Fix.** `ListWording` weighs entries against lines of words, for feeds, files and imports alike. The last list stays, with a report, if the new text is blank, has one address amid words, or is markup with more malformed lines than entries. A feed's reply is also refused if most of its lines are malformed and its copy's are not.

Making every list that shrinks much wait for its operator was rejected, since feeds of live attackers do shrink so.

**Test.** `BlocklistsTest.anErrorReplacesNeitherACopyNorAFile`, `anErrorIsNoFirstCopy` and `ImporterTest.aFailedDownloadIsNotImportedAsItsList`. `aListMayShrinkAndHaveWords` and `aFeedOfNamesAndAddressesGoesOn` guard the other side.

**Cost.** A list of just one address must set its words off by `#`, `;`, a tab or a bare comma. A reply that is nothing but an address is a list.

**Attempt to break it**, by an independent model tester of the fixes. An error was still imported under a new name, or after a list with no last newline, while an unchanged list of one entry with words was refused. Now a doubtful text is refused once the site has had any list, unless the last import had that text: `ImporterTest.anErrorUnderANewNameIsNotImportedEither`, `aListThatReadsLikeAnErrorCanBeImportedAgain`.
An address with `/32`, and a plain page with two addresses, also passed. Now up to four addresses are in doubt if malformed lines, with words among them, outnumber them. The wording is still all there is to judge by: a file or import whose error is worded as a list is taken for one.
