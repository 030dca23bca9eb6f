# A long array of texts was taken for addresses or numbers

**Fixed.** Owed answer. An independent model tester of the clients found it, at 6c7137c4.

**How it showed.** With asyncpg, `host(src_ip) = ANY ($1)` failed for over 1,000 elements.

**Cause.** Such an array travels as a list, whose type was guessed from its values.

**Fix.** The guess is gone. The planner gives the array the type of its use, as it does a short one.

**Test.** asyncpg in `PostgresClientsIT`.

**Cost.** Such a statement is bound once more.

**Review.** An independent model tester tried to break the fix. A long array failed beside `muster_answer($1)` or `INTERVAL $1`, since it was typed without the other values. It is now typed with them. Test: `PostgresServerTest.aLongArrayIsTypedWithTheValuesOfTheOtherParameters`.
