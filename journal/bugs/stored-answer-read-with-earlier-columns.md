# A driver read a stored answer with the columns of an earlier one

**Fixed.** Wrong answer. It was found by an independent tester of the clients.

**How it showed.** A program fetched answers through JDBC with `SELECT * FROM muster_answer(?)`. From the sixth fetch on, the columns had the names and types of an earlier answer, and 4.5 came out as 4616752568008179712.

**Cause.** After five uses the driver keeps a statement's description, and asks for binary values. That is safe in PostgreSQL, where a statement cannot change its columns. This statement's columns are those of each answer.

**Fix.** Each prepared statement remembers the columns that the client was last told. An execution that was not itself described, and has other columns, gets PostgreSQL's error `0A000`, "cached plan must not change result type".
JDBC knows that error, prepares the statement anew and retries. The rule holds for every statement, so no row is ever sent in a shape that the client does not expect.

**Test.** `PostgresServerTest.eachStoredAnswerIsReadWithItsOwnColumns`.

**Cost.** Such an answer is fetched twice. Inside a transaction, or with a driver that does not retry, the program sees the error. This was reasoned, and not measured.

**Attempt to break it**, by an independent tester, on eaffaa10. The check of columns was tried on ordinary prepared statements through JDBC, asyncpg, pg8000 and
psycopg, with NULLs, empty arrays and transactions, and it let no misread row through. But `unnest($1::bigint[])` is described as integer, so a driver that
describes first gets `0A000` at every try, where pg8000 had the right rows from the previous release.

**What came of it.** An empty array now has the type that its cast names (`PostgresServerTest.theElementsOfAnArrayAreDescribedWithTheirType`).
