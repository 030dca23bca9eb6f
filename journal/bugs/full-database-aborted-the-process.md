# A statement that met DuckDB's limit on memory could abort the process

**Fixed.** Crash or hang. It was found while X4 of the review of f9e5d496 was being fixed.

**How it showed.** `max(repeat('x', 9000 + a % 2))` over two million groups ended the peer with "terminate called after throwing an
instance of 'duckdb::OutOfMemoryException'". That was once `repeat` was computed in Java. But the path was there before, for `host` and
for every text among the rows that a reducer gives to DuckDB.

**Cause.** When Java writes a text into one of a pipeline's vectors, DuckDB allocates it against its limit, and throws if it cannot.
Neither its C API nor the driver catches that C++ exception.

**Fix.** `VectorBuffers.prepareForTexts` gives the vector a heap from the plain allocator, before any text is written. `TextBudget`
counts those texts instead. The driver's library exports no call that can do this, so the method briefly clears one pointer in DuckDB's
own structure. It checks the layout each time, so another version of DuckDB fails at once, in every test.

**Test.** `RuinousQuestionsTest.aStatementThatFillsItsMemoryOnlyFails`. Its question killed a real peer in two of two tries without the fix.

**Cost.** A dependence on the layout of DuckDB's class `Vector`, which was tried only on Linux for x86-64.

**Attempt to break it.** `string_agg`, `array_agg` and `DISTINCT` over computed texts and lists, sized to pass DuckDB's limit, were run against a
real peer, up to twelve at once. None aborted it.
