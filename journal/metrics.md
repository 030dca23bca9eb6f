# Metrics, and a log line for each query

## The problem

An operator could not see what had happened. A peer logged nothing about the queries that it took. `/metrics` was written by hand: the
counters had no type or help, there was no histogram in a product whose goal is a p99, and nothing counted ingest or declined questions.
An exception that escaped a callback on the event loop was logged once and then forgotten, while the peer went on with half-changed state.

## What was built

The peer uses the Prometheus Java client, 1.10.0. Micrometer was not tried: Muster exports to one system, and needs no facade.
The library is confined to `muster-peer`. The protocol still offers plain numbers through `counters()`, so the simulator needs no registry.
`PeerMetrics` measures queries, contributions and batches by wrapping the objects that handle them.

Three choices were argued, and not measured.

- **The query log omits the answer's ID.** The ID is the key that decrypts the answer, and logs are often shipped to systems with many readers.
  The line has the query's key instead, which the audit logs have too.
- **A source's label is its format and position**, such as `zeek-1`. Its name holds a path or an address, and `/metrics` needs no token.
- **`internal_error` stays until a restart.** Nothing shows that the state which a failed callback left behind has become right again.

## What it costs

A small program built one peer's metrics in a fresh JVM, three times, on a shared machine. It then built a thousand more, and compared the heap.

| | |
| --- | --- |
| processor time for the first peer of a process | 45, 41 and 41 ms, for 146 classes, without a class cache |
| heap for each peer, before any observation | 10.5 kB |
| jars | 356 kB, of 110 MB |

To keep it that small, histograms have only classic buckets, exemplars are off, and the library's tracer modules, HTTP server and protobuf format are left out.
To log an answer's coverage, the asking peer streams through its JSON once more. That cost was not measured.
