# Editing a blocklist of one entry with words froze all lists

**Fixed.** Wrong answer. It came with [the guard against servers' errors](error-reply-read-as-one-entry.md), and was never released. It was a lead of a model's review, which a model developer confirmed.

**How it showed.** A followed file with `203.0.113.9 ssh scanner` was loaded. Once that line was edited, the file was refused as a server's error, and no change of any other list came into force either.

**Cause.** The guard asked only whether the file had had other content, and not whether that was worded alike.

**Fix.** The list's bookmark marks each file that has no entries, or up to four amid words. Its next version may have one address amid words.

**Test.** `BlocklistsTest.aShortListWithWordsCanBeEdited`, whose four cases fail without it.

**Cost.** A server's error of one or two plain lines that a script saves over so short a list is loaded. A list that 0.2.0 loaded has no mark until any list is next loaded. If it is edited before that, it is refused, with the advice to put its words after a `#`.

**Attempt to break it.** An independent model tester of the fixes found a regression. The mark waived every doubt, so an HTML error page that named its client replaced such a list.
Markup, and text with more malformed lines than entries, are refused again: `BlocklistsTest.butNoPageReplacesIt`. So a list of one entry under two titles must put those after a `#`.
