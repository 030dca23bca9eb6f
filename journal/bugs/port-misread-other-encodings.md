# The PostgreSQL port asked another question if its text was not UTF-8

**Fixed.** Wrong answer. It was found by an independent tester of the clients.

**How it showed.** With `PGCLIENTENCODING=WIN1252`, psql counted 0 for 1 in `WHERE rule = 'Büro-Netz'`, with a full manifest.

**Cause.** The port tells every client that it speaks UTF-8, but a terminal sends its own bytes all the same. Each malformed byte was silently replaced by U+FFFD.

**Fix.** `ClientText` decodes statements and parameters strictly, also in binary form and inside arrays. A malformed byte gets PostgreSQL's error `22021`.

**Test.** `PostgresServerTest.textThatIsNotUtf8IsRefused`.

**Cost.** A statement with such a byte is refused even if the byte is in a comment.

**Attempt to break it**, by an independent tester, on eaffaa10. A Latin-1 byte, an encoded surrogate and an overlong form in a statement were each refused.
Accents, emoji and a real U+FFFD were read rightly, and escapes that spell other bytes were rejected.
