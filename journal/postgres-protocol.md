# Speaking PostgreSQL's protocol

## Why it is our own code

The Java servers that speak it (CrateDB's, H2's) are tied to their engines, and the one free-standing
library calls itself unfit for production. The protocol is small. Connections are few and mostly wait,
so each has a virtual thread and blocking reads, which keeps the conversation in reading order.

## Parameters become literals

A plan is typed and holds its constants, and an answer stores the SQL that was asked. So a parameter is
written into the text, always inside quotes, and the stored answer shows the real question. Text is
left untyped: JDBC sends every string as `varchar`, and PostgreSQL itself would refuse to compare that
with an address.

## The catalogue

Clients look around with long queries on `pg_catalog`, which differ between versions. There were three
choices. Only the third was built.

1. Recognise each client's text, and reply from a script. It breaks with each new version.
2. Teach the planner the catalogue. Every `\dt` would be a question to the pact, and a stored answer.
3. Run the query in a throwaway DuckDB that holds a few small tables under PostgreSQL's names.

It takes about 27 ms for a query. It served `muster_manifest()` too, until that [gave wrong rows](bugs/manifest-queried-in-another-dialect.md).
We hoped for no special cases, and there are four: Grafana's search path, one expression in psql's
`\d+`, some spellings of operators, and catalogues of things that Muster lacks, which are answered as
empty without being run. The list of functions grew by running real clients until they stopped asking
for more: the JDBC driver alone wanted three that we had not foreseen.

This is the one place where a client's text is executed. The database has no files, 64 MB, five
seconds and a short list of functions. We expected that doubling a string with `||` would get past the
memory limit, and it did not: the query failed cleanly at 32 MB.

## Coverage in a column

Dashboards drop notices. A setting that adds columns would stick to a pooled connection and surprise
the next panel. A real SQL function cannot work, since coverage is known only when the answer is. So
`muster_coverage()` and its two siblings are cut from the end of the select list, and their values
added to the rows afterwards. Only the end, because anywhere else would shift `GROUP BY 2`.

## Times

Muster's timestamps are UTC, without a zone. Sent so, JDBC and node-postgres would read them in the
client's local zone, and silently show another instant. They go out as `timestamptz`.

## A catalogue with PostgreSQL's shape

The first catalogue had just the columns that psql, JDBC and Grafana read. SQLAlchemy could not connect, and DBeaver could not list the tables.
Each new client failed on the next missing column, so the fault was the method.

| option | why not, or why |
| --- | --- |
| Recognise each client's statements, and send canned rows | It breaks with each release of each client. SQLAlchemy builds its statements from the caller's arguments |
| Use DuckDB's own `pg_catalog` | It describes DuckDB's types and the helper tables, and has no `inet` |
| **Give the common tables all of PostgreSQL 15's columns, and translate constructs** | Chosen. `catalogue-tables.txt` holds the shapes, and a query's database gets only the tables that it names or that have rows |

A catalogue query takes 60 to 100 ms, with four peers on two cores. `regclass` has no counterpart in DuckDB, so a literal that is cast to it becomes a number, and anything else a name.

Three guesses were wrong:

- Integer arrays in the catalogue were sent as `int4[]`. asyncpg looks up such a type with a query that itself gives one, and recursed for a minute. They are `oid[]` now.
- A statement that read an empty table such as `pg_index` was never run, so `count(*)` of it gave no row. That shortcut is now taken only when DuckDB cannot read the statement.
- `current_setting` was taken to get a bare literal. SQLAlchemy casts each parameter.

Parameters are now described with the planner's types. Only binary values are read by them, so a client that sends text is bound as before.

**Rows to pandas.** With four peers and the client on the same two cores, a stored answer of 100,000 whole flows reaches psql in 0.74 to 0.81 s, of which fetching it is 0.21 s.
It reaches psycopg in 0.7 to 1.1 s, and a data frame in 1.9 to 3.0 s. So the aim of one second to pandas is missed, and the larger part is the client's making of Python objects.

Later, one peer and the client shared one core. Each row now goes out in one write, where each length had taken a lock, and `COPY` no longer runs the pattern for formulas over a text that begins with a letter
or a digit and has no separator, which was half of its time. These are single runs under different loads, without each one's first try:

| seconds to a data frame | before | after | of which the peer's, before and after |
| --- | --- | --- | --- |
| psycopg 2 | 1.07 to 1.25 | 0.74 to 0.86 | 0.49, 0.30 |
| psycopg 3, with addresses as text | 1.19 to 1.45 | 0.85 to 1.01 | 0.52, 0.31 |
| psycopg 3 | 2.05 to 2.82 | 1.41 to 2.60 | 0.66, 0.48 |
| `COPY` and `read_csv` | 1.89 to 1.91 | 0.70 to 0.81 | 1.20, 0.40 |

The client's own time fell by a third too, so much of the first three gains is the machine's. By default psycopg 3 alone takes 1.0 to 1.8 s, so no server could meet the aim with it.

The same rows were then read in turn from a peer with the options that ship, and from PostgreSQL, on three cores of a busy machine. These are four tries after a first, which took the peer 1.5 to 2.6 s.

| seconds to a data frame | Muster | of which the client's CPU | PostgreSQL |
| --- | --- | --- | --- |
| psycopg 2 | 0.96 to 1.16 | 0.61 to 0.80 | 0.71 to 0.87 |
| psycopg 3, with addresses as text | 0.89 to 0.92 | 0.52 to 0.62 | 0.80 to 1.37 |
| psycopg 3 | 1.67 to 1.87 | 1.31 to 1.45 | 1.47 to 2.29 |
