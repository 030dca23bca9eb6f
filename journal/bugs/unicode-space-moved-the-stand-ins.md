# A no-break space or a byte order mark turned `<<= ANY` and `LIKE ANY` into `= ANY`

**Fixed.** Wrong answer. It was Q4 in the review of f9e5d496.

**How it showed.** A search for indicators that was pasted from a wiki counted 0 for 360. After such a space, even in a comment, `#` became `|`,
and `1e3, 5e5` became 1000, 1000. After `/* it's */`, a no-break space inside a string became a plain one.

**Cause.** Operators that DuckDB's parser refuses are replaced by stand-ins, and are put back by byte offset. But the parser first replaces each
Unicode space with one byte, which moves every later offset. It finds the quotes for that in a way that knows no block comments and no escapes.

**Fix.** `Lexeme` counts Unicode spaces as blank, and every other character beyond ASCII as a letter. `PlainSpelling` replaces spaces and comments
with as many plain spaces as they had bytes, and writes `\'` as `''`. So the parser finds no space to replace, and agrees on where quotes end.
Odd uses of `$` can still mislead it. So where quotes hold such a space, `Parser` checks that the text has kept its length, and otherwise rejects the question.
A backslash in the continuation of an `E'...'` string is rejected too. If a stand-in is not found in the tree, the question is rejected.

**Test.** `PastedTextTest` and `DifferentialTest.otherSpellingsOfTheSameTextAgree`, which fail without the fix.

**Cost.** A statement with a quoted Unicode space is parsed twice. Those two spellings are no longer accepted.

**Attempt to break it.** About 40 spellings were run against PostgreSQL: 14 odd characters in nested comments, `E''` and dollar strings and quoted names, names
with `$`, `U&''` and `N''` strings, and comments inside operators. None gave other rows. Two strings with a block comment of several lines between them are now joined, where PostgreSQL reports an error.
