# An empty window frame had a negative count

**Fixed.** Wrong answer.

**How it showed.** `count(*) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 3 PRECEDING)` gave -1. PostgreSQL gives 0, since that frame ends before it begins.
It was found when the engine's own windows were first compared with DuckDB's.

**Cause.** DuckDB's count is the frame's end less its start, and it does not check which comes first.

**Fix.** The engine computes such windows itself. Where it falls back, the statement takes the greater of DuckDB's count and zero.

**Test.** `OperatorsAgreeTest` asks both engines. It failed before the statement was changed.
