# A named cursor hid a refusal

**Fixed.** Owed answer. An independent model tester of the clients found it, at 6c7137c4.

**How it showed.** With psycopg's named cursors, a refusal reached the program as `0A000`, and with psycopg2's as `34000`.

**Cause.** After a failed `DECLARE`, psycopg reads `pg_cursors`, which the catalogue lacked. psycopg2 sends `CLOSE`, since the transaction goes on, and that error replaced the first.

**Fix.** It lists the names of the connection's cursors. In a transaction that has had an error, closing an unknown cursor succeeds.

**Test.** `PostgresServerTest.theCatalogueListsJustTheOpenCursors` and `closingACursorThatFailedGivesNoSecondError`, and psycopg2 itself in `PostgresClientsIT`.

**Cost.** None.
