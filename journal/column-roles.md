# A table is a definition, and its columns have roles

## The problem

A trial added a `dns` table in 11 files, and five things then broke. An existing store would not open. `muster erase` failed on a log without ports. The ledger's kinds repeated the tables, and failed only at run time.
Masking, the policy's weights, the bounds on contributions and four kinds of estimate each had a `switch` on columns' names, with a silent default. Six more switched on the class of a row.

Erasures were consulted in four places, each with its own order of skipping and holding.

## The change

- `Schema` is the one catalogue. Each column has a `Role`, and every `switch` on names is now one on roles, without a default.
- `LogRow` gives the time, addresses, ports and duration of any log's row. `GenericRow` is the row of a table without a class. `RowText` reads and writes all rows by their roles.
- A store makes the tables that it lacks when it is opened. Summaries, segments and erasure do without ports and a direction.
- `Admission` decides for files, shippers, imported totals and collectors whether a record is stored, skipped or held. `ArchitectureTest` keeps all other ingest from the erasures.

`FurtherTableIT` adds a table of logins to the built program, in a pact that is already running. `EveryLogTest` runs one set of the store's cases for each log, and for that one.

## Options

| question | options | choice |
| --- | --- | --- |
| How does a plan name a table? | A name or a free number would allow tables that stewards define, but over 200 files import the enum, and the engine keys its maps by it | The enum stays. `TRIAL` is a spare value for the test. A real table takes one line in `plan.proto` |
| Is the catalogue passed in? | That would touch every scan and rule, for no table that exists | It stays static |
| Does a role fix the name? | Free names would need the role's name in every statement of the store | Yes, where a table can have only one. A name also has one role in all tables, so code that has only a plan's column finds its role |
| Are all rows generic? | Parsers would box each value, and lose the compiler's checks | Flows and firewall events keep their records, behind `LogRow` |
| A third address, such as a look-up's answer? | A tombstone is one condition for all logs, on the source and the destination | No role allows one yet, so no table can have an address that erasure misses |

## What it cost

Snapshot IDs are unchanged: 1.5 million flows and a row of each other table gave the same ID before and after, and the new build opened the old one's store under that ID.

No change in speed could be measured, on three cores of a machine that was busy with other work. Old and new ran alternately.

| | old | new |
| --- | --- | --- |
| CSV batches of 50,000 flows: ns of the thread's CPU for a row, mean of 20 batches | 2,314; 2,198; 1,882 | 2,536; 2,004; 2,455 |
| The same, best of 30 batches | 1,698; 1,891; 1,471; 1,624 | 1,479; 1,544; 1,546; 2,000 |
| `FollowerBenchmark` without earlier hashes: seconds of CPU | 32.1; 28.7; 27.7 | 27.2; 27.4; 29.4 |

The noise is about a sixth, so a smaller loss on CSV, whose values now pass through an array, cannot be ruled out.

One behaviour changed, where the four orders differed. A shipped record that may have been erased is now held whole, as `possibly_erased` and with its own text, as a file's is. Before, its rows were held one by one, or as `repeated_records` if it was also a repeat.

What counts as a repeat is still each source's own: a file aligns itself with stored lines, a shipper counts hashes, and a collector has neither. Batches that are posted to `/v1/tables` do not pass through `Admission`, as before.
