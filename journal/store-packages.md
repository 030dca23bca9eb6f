# The store is split into layers

## The problem

The store was one package of over 110 files, and about half of them formed a cycle. `ArchitectureTest` forbids cycles only between packages, so it saw none of that.

## The change

Thirteen packages lie below `org.muster.store`, and each uses only those before it: errors, files, database, batches, segments, reading, ledger, quarantine, writing, erasures, repeats, removals, migration.
The 19 files at the top open the store, pin snapshots and keep it up.

| cycle | cut |
| --- | --- |
| `Transaction` made withdrawals, which used `Transaction` | `Removals` has them, and takes a transaction |
| `Transaction` knew the whole open store | It gets the five parts that it changes |
| `Database` called `StoreFormat`, which names every table | It is given a `Database.Format` |
| Side tables asked `StoreFormat` about past upgrades | `Upgrade` reads them |
| The held area wrote entries of the journal of withdrawals | `Removals` does |

## Options

The engine uses both the top (`SiteStore`, `Snapshot`) and the bottom (`Period`, `Head`), so one of the two had to change its package. The top stayed, since most other code imports that.
`Compaction` and `Retention` could have had a package above it, but that would have made public the parts of `SiteStore` that only they use.

## What it cost

About 400 classes and members became public, each because another package or a test uses it. The store's tests stayed in one package, which accounts for some of those. Nothing that is stored has changed.

`Head`, `RecordTimes` and `TableReader` still use each other, within `reading`. `FormerJournal` is at the top and `FormerListDoubts` in `quarantine`, so not all migration is in `migration`.
