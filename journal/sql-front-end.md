# Reading SQL: PostgreSQL's grammar and our own binder, not Calcite

## The problem

The specification promises PostgreSQL's meaning, and analysts write PostgreSQL's dialect. The starting
design had Calcite parse, check and rewrite. The feasibility spike had already listed what would have
to be worked around: no `INTERVAL '15 minutes'`; `::` only in the Babel parser, where
`a/b::double` is silently read as `(a/b)::double`; no address type that survives `CAST`; `sum` of
integers typed as an integer; and a decorrelator that doubles the flagship's scans and hides that its
blocklist join can run at home.

## Options

1. Calcite's core parser, validator and converter, with the text patched beforehand.
2. The same with the Babel parser.
3. DuckDB's parser, which is a fork of PostgreSQL's and is loaded in every peer anyway. Its
   `json_serialize_sql` gives a syntax tree. Names, types and subqueries are then ours to do.

I wrote 30 short queries of the kind that an analyst writes, before running any of them, but knowing
from the spike where Calcite is weak. So the sample leans against it.

| query has | core | Babel | DuckDB |
| --- | --- | --- | --- |
| 1-3: the aliases `count`, `minute`, `rank` | no | yes | yes |
| 4, 7: `INTERVAL '15 minutes'`, `'1 hour'::interval` | no | no | yes |
| 8-11: `<<=`, `<< inet '...'`, `>>=`, `&&` | no | no | yes |
| 12, 13, 27: `::numeric`, `::double precision`, `::inet` in `VALUES` | no | yes | yes |
| 15, 16: `\|` and `~` on bits, `>>` | no | no | yes |
| 17: `#` | no | no | no |
| 20: `~` on text | no | yes | yes |
| 21, 28: `DISTINCT ON`, `AS MATERIALIZED` | no | no | yes |
| the other 12: `FILTER`, `WITHIN GROUP`, `ILIKE`, `= ANY`, `extract` ... | yes | yes | yes |
| **parsed** | **12** | **19** | **29** |

That decided it. Later, with the planner written, I measured one small query in a process that already
had DuckDB open: three runs each, on a shared machine with a load of about 100 on 32 cores. Calcite's
figures stop at its logical tree; ours include rewriting and distributing.

| | first plan | warm | resident memory after 300 plans |
| --- | --- | --- | --- |
| Calcite, core | 1.9 to 2.3 s | 4.0 to 5.2 ms | +91 to 104 MB |
| Calcite, Babel | 1.9 to 2.3 s | 3.8 to 5.4 ms | +104 to 111 MB |
| DuckDB's parser and ours | 0.8 to 0.9 s | 3.0 to 3.3 ms | +76 to 77 MB |

The probe and the 30 queries are in commit f0dcc6b, under `journal/parser-probe`. The planner now
takes all 30. No whole planner was built on Calcite, so nothing here compares plans or wrong answers.

## What it costs

The binder is some 4,000 lines that Calcite would partly have supplied. DuckDB's tree is not a stable
interface: an upgrade must pass the SQL tests. The tree also forgets things. It does not say whether a
name was quoted or `LATERAL` written, and it gives one node for `~` and `SIMILAR TO`, for `real` and
`float`, and for `numeric` and `numeric(18, 3)`. `SourceText` looks at the text for these, and rejects
the rarer spelling. `#` and `<<= ANY` get a stand-in of the same length, so positions still hold.

## Wrong guesses

- I expected to save the spike's 78 MB a peer. It is about 25 MB: most of that growth comes with
  planning anything at all in a fresh JVM.
- I asked the serializer to skip empty lists, to keep the tree small. The empty grouping set of
  `ROLLUP` is an empty list, so the grand total vanished. The random queries found it.
- `SourceText` had a short pattern of its own for strings and comments, and it did not know that comments
  nest. After `/* a /* b */ it's */` it took `'ABC'` for code and put it in lower case: **a wrong answer**.
  The shell and the PostgreSQL server had two more such patterns, and comparing the three showed it. All now
  use `Lexeme` (`0698d9e`). The random queries have no comments, so they could not have found it.
