# A named cursor hid a refusal

**Fixed.** Owed answer. An independent model tester of the clients found it, at 6c7137c4.

**How it showed.** With psycopg's named cursors, a refusal reached the program as `0A000`.

**Cause.** After a failed `DECLARE`, psycopg reads `pg_cursors`, which the catalogue lacked.

**Fix.** It lists the names of the connection's cursors.

**Test.** `PostgresServerTest.theCatalogueListsJustTheOpenCursors`.

**Cost.** None.
