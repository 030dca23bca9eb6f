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

## What was public without need

We suspected those 140. But a pass over the compiled classes, which listed every public declaration that only its own
package uses, found about 70, and none in the split packages: what became public there really crosses between roles.
The 70 were narrowed, and `VisibilityTest` now fails such a method, or one that nothing calls. It found
no dead method. It does not judge classes or constants, since the compiler copies a constant into its users: by
their bytecode, `Prefixes` and `Convoys` seemed private to their packages, and were not.

## Classes with two jobs, and names that recur

Nine classes were split, among them `Dataflow` (now with `Roots` and `Custodies`), `RollCalls` (`Convener`,
`Delegate`) and `Crowd` (`Swelling`). Three mixed seeds and an overload of 19,681 queries gave the same traces
before and after. Twenty-eight classes were renamed, because they shared a name with an unrelated one.

`FanInCollapse` keeps its special case, of more tries for a keeper's steps. A general rule would have given every
step more tries, and so weakened the test.
