# Questions used heap that the pool had not granted

**Fixed.** Crash. One peer of 3,000 ended with `OutOfMemoryError` while it was the root or a reducer of several queries. It left no heap dump.
We found these ways by reading the code, so **none is proved to be its cause**.

| way | at most, in a heap of 682 MB | fix | test |
| --- | --- | --- | --- |
| The copy of the logs grew without asking, and was counted only after a load | 250 MB | It asks after each run of rows, and is left as it was if refused | `FullHeapTest` |
| Frames that wait, and frames that have partly arrived | 170 MB each | Beyond the share of links they need the pool, unless they are urgent | `UplinkTest`, `ReassemblerTest` |
| The set of networks that `ip_in` searches was never counted | Two million did not fit in a heap of 240 MB | It claims 104 bytes for each beyond 100,000, or the step fails as the peer's fault. The same set now fits in 200 MB, and claims 186 | `FullHeapTest` |
| A grouping's kept groups outlived their reservation | 32 MB | They are dropped with it | `GroupedTest` |
| A partition's groups were uncounted while they were read | 48 MB | All but 4 MB are counted | `GroupedTest` |

The runs that jobs take from DuckDB, and replaced dictionaries of addresses, were [counted later](flood-ended-its-victims-peer.md).

**Left.** Some bytes [do not wait for the pool](../../docs/limits.md#the-heap). If they fill the heap, [the heap's alarm](../heap-alarm.md) fails those jobs and logs the accounts (`InterruptionTest`). That load has not run at 3,000 sites since.
