# `POST /v1/tables/…` took no JSON lines

**Fixed.** Owed answer. An independent model checker of the promises found it, at 6c7137c4.

**How it showed.** `application/x-ndjson` got a 400, though the contract names it.

**Cause.** The call ignored `Content-Type`.

**Fix.** Each object is read as a row of CSV under its keys, and the batch is stored whole or not at all.

**Test.** `JsonLineRowsTest`.

**Cost.** None.

**Attempt to break it**, by an independent model tester of the fixes. Leading NULs gave a 500, and now give a 400.
