# A cursor outlasted its rollback, and `DISCARD ALL`

**Fixed.** Wrong answer. An independent model tester of the clients found it, at 6c7137c4.

**How it showed.** A pooled connection's next user could fetch the rows of a cursor `WITH HOLD`, and could not declare one of that name.

**Cause.** Only `CLOSE` ended such a cursor.

**Fix.** `DISCARD ALL` closes all cursors, and a rollback those that were not yet committed.

**Test.** `PostgresServerTest.aHeldCursorEndsWithItsRollbackOrItsSession`.

**Cost.** None.
