# An answer with a numeric of 21 digits could not be read as a table

**Fixed.** Owed answer. An independent model tester of the clients suspected it.

**How it showed.** `muster_answer` failed for an answer with 10^20 + 1, as a sum of squares of bytes may have.

**Cause.** Each value of a list had to leave room for 18 decimals, whether or not its column had any.

**Fix.** A column may have 38 digits at its largest scale. One of an answer that needs more becomes a double, as one with over 18 decimals did.

**Test.** asyncpg in `PostgresClientsIT`.

**Cost.** None.
