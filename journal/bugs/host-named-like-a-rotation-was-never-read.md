# A pattern never read a host whose name ends in a number

**Fixed.** Lost data. An independent model tester of the connectors found it, at 6c7137c4.

**How it showed.** Under `*`, no line of `fw-2` was stored beside `fw`, and nothing was reported.

**Cause.** Its name made it a rotation, and its unchanged beginning an old archive.

**Fix.** A plain file that fits, has been written to since the pattern began, and is none that the other log has finished, joins the
pattern's list.

**Test.** `PatternFollowerTest.aFileThatIsNamedLikeARotationAndGrowsIsALog`.

**Cost.** An old, uncompressed archive that fits is read if something touches it.
