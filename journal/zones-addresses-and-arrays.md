# Time zones, address arithmetic and arrays

## The problem

An outside test adapted 156 questions from hunting guides and benchmarks, and Muster rejected 30. The most missed were
`array_agg` (arrays, 7), formatting (4), address arithmetic (4), regular expressions (3), `generate_series` with computed
bounds (2) and named time zones (1).

Each new kind of value or aggregate must be understood by the plan checker, the bounds on contributions, masking, the
site's policy and two engines. So each feature is built from what those already know. The alternatives below were reasoned
about, and were not built. Nothing here was timed.

## The choices

| feature | chosen | not chosen, and why |
| --- | --- | --- |
| time zones | The asking peer writes the zone's offsets into the plan, as a `CASE` over eleven years | Naming the zone in the plan: two sites with different databases would put one instant in different groups. All changes since 1970: over a hundred branches for each use, for logs that are days old |
| which way `AT TIME ZONE` converts | It is read from how the operand is written, and the query is rejected where that does not tell | A real `timestamptz` type: it is the better design, but it touches every function of times |
| address arithmetic | Operators on the text that `host` gives | Operators on addresses: they would be faster, but the policy takes an address that comes from an address to be no recoding, and `ip + n` can hide any number in one |
| arrays | One text for each array, built by `string_agg` and turned into a list in the answer | A list type in vectors, packing and screening: it would allow functions of arrays, but needs new bounds in each place |
| computed series | The bounds are joined with 100 block starts, then with 200 offsets | One list of 20,000 positions: it would travel in every such plan, and be paired with every row of bounds |
| `age` | The plain difference, which fails from one month on | Months in intervals: an interval here is only a length |

## What was learned

- PostgreSQL sorts `array_agg(DISTINCT x)` by `x`, so 9.9.9.9 comes before 10.0.1.5, and the texts' own order would be wrong.
  DuckDB orders a `DISTINCT` aggregate only by its argument, so the engine collects pairs of key and text, and sorts those.
- A bare `ts AT TIME ZONE 'Europe/Berlin'` converts from Berlin's time to UTC in PostgreSQL, which is rarely what an analyst
  wants. Muster agrees with PostgreSQL, and the reference warns of it.
- Address arithmetic and `to_char` of numbers run row by row in Java, inside DuckDB. They have no kernels in the in-memory engine.
