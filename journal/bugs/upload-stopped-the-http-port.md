# One upload to a frozen disk stopped the HTTP port

**Fixed.** Hang. Found by a model tester.

**How it showed.** With the state's file system frozen, one batch of 350 kB left questions, fetches and `/healthz` without a reply until it thawed.

**Cause.** The only HTTP thread created, wrote and closed the files of large bodies. A trace of the loops' system calls found more of the kind.

| on a loop | now |
| --- | --- |
| Writing and closing a large body's file | On the `Spool`'s thread. The socket is not read while that is behind. After 5 s without progress the request gets a 507 |
| Reading a small body that had gone to a file for lack of memory | Its handler runs on another thread |
| Looking at the token file, for each request | On a thread of its own, while `RoutingDelay` holds the request. A revocation still counts at the next request. After 2 s the tokens last read are used |
| `ProcessHandle.info()` for the counters, which looks up the user in `/etc/passwd`, or on a server | Not called |

**Test.** `EventLoopsIT.noLoopTouchesAFile` follows a real peer with strace. A loop may touch only `/proc`, `/sys`, `/dev` and the program's own files. It found the last line above by itself.

**Cost.** A request with any token but the operator's changes threads twice more. A loop still reads a class from the program's jars at its first use.

**Attempt to break it.** A model tester sent about 470 uploads while the disk kept freezing or hanging: whole, chunked, cut off, abandoned and pipelined. Each acknowledged batch was there once, none that was cut off or got a 507 was stored, and no file stayed open. Under a flood, all 835 requests that followed a token's revocation got a 401.
