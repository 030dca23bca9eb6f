# A new file of a pattern made every follower forget its firewall's connections

**Fixed.** Wrong answer. An independent model tester of the connectors found it, at 6c7137c4.

**How it showed.** An ASA's 100 outbound connections were stored as inbound, when an unrelated pattern got a file between their Built and
Teardown messages.

**Cause.** Each follower had a fixed list of the others' files, so all were made anew when it changed, with new parsers.

**Fix.** The list is shared, and changes under running followers. A reload restarts only the sources that it changes.

**Test.** `PatternFollowerTest.aPatternHasOneThreadWhichAnotherSourceDoesNotDisturb`.

**Cost.** A log that is not among a pattern's 256 latest still gets a new parser when it is opened again.
