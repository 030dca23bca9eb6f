# Packages by role

`protocol/dataflow` had grown to 36 classes in one folder, and `data/engine/rows` to 30. A reader could not
tell from a name whether `Turnout` ran at the root or at a custodian.

| option | gains | costs |
| --- | --- | --- |
| one flat package | nearly every class and method is private to it | the folder shows nothing; any class may use any other |
| **a package for each role** | the folders follow a query; `ArchitectureTest` forbids a cycle between them | about 140 declarations became public |

The first try had a cycle: `Choice`, which the signing code needs, used a record inside the root's `CellSeat`.
That record is now `Sealed`. Nothing else changed but names and access. The simulator gave the same traces
before and after.
