# The catalogue's types lacked their receiving functions

**Fixed.** Owed answer. An independent model tester found it, at 620402e02.

**How it showed.** A join of `pg_type` with `pg_proc` on `typreceive` gave no rows. Npgsql 4.0 lists the types in that way when it connects. Arrow's ADBC driver 0.11 failed with "unknown type code 23".

**Cause.** `typreceive` was NULL, and `pg_proc` empty. Filling them is not enough: in PostgreSQL the column is a `regproc`, which compares as a number and is shown as a name. Npgsql needs the one and ADBC the other, and DuckDB has no such type.
Behind that fault lay another: ADBC reads every result by `COPY … (FORMAT binary)`, which was refused.

**Fix.** `pg_proc` lists the types' four functions. Such a column holds the name, and `CatalogueDialect` turns it into the number where it is compared or cast to one. A failed query about those columns is an error, and no longer an empty result. `COPY` writes the binary format.

**What lost.** Holding the number was not built. It must become a name in every outermost select list, also behind a `*`, whereas a comparison shows in the tokens. The first rule missed `typinput OPERATOR(pg_catalog.=) …`, which JDBC sends, and JDBC's tests caught that.

**Test.** `PostgresServerTest.typesAreListedThroughTheirReceivingFunctions`, `theCatalogueHasPostgresqlsShape` and `copyWritesPostgresqlsBinaryFormat`.
ADBC 0.11 was run by hand against two peers: rows, no rows, a table's schema and the list of objects. The suite leaves it out, as it came with an older Python than the other drivers have.
Npgsql and Power BI are only imitated, by statements of the forms that they send.

**Cost.** With [the other additions](catalogue-gave-duckdbs-meanings.md), a catalogue query takes 90, 84 and 84 ms, where it took 76, 72 and 77: medians of 40, old and new in turn, on a busy machine.
