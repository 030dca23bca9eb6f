# The catalogue's types lack their receiving functions

**Open.** Owed answer. An independent model tester found it, at 620402e02.

**How it shows.** A join of `pg_type` with `pg_proc` on `typreceive` gives no rows. Npgsql 4.0 lists the types in that way when it connects. It was only imitated. Arrow's ADBC driver 0.11 was run, and failed with "unknown type code 23".

**Cause.** `typreceive` is NULL, and `pg_proc` is empty. Filling them is not enough: in PostgreSQL the column is a `regproc`, which compares as a number and is shown as a name. Npgsql needs the one and ADBC the other, and DuckDB has no such type.

**Test.** `PostgresServerTest.typesAreListedThroughTheirReceivingFunctions` is expected to fail.
