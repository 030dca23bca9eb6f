# The API, the shell and the console

The users of other federated systems complain most of partial results that look whole. So one rule
shaped every tool: rows are never shown without what they cover.

- `muster query` prints the coverage in every format. With CSV and JSON it goes to standard error.
- The shell's pager starts with it, and it is printed again when the pager ends.
- The console draws it above the rows, in another colour when a site is missing. An exported CSV file
  has it in its name.
- A share is rounded down. 2,999 of 3,000 would otherwise read as 100.0%.
- A field that the API does not know is an error. A misspelt `min_coverage` would otherwise be 0.9.

These choices were made by argument, not by measurement.

## HTTP

The JDK's server is simpler than Netty's, but has threads of its own for each port, and a test runs
3,000 peers. It also does not say when a client has hung up, which is how a query is cancelled.

A token is checked on the headers, before a byte of the body is kept. A large body waits in a file
that has no name, so a 64 MB batch needs no heap, and a slow client never holds the store.

**A mistake.** I first sent a 401 or 413 at once, and dropped the rest of the body as it came. A test
with a plain socket showed the flaw: a client that says `Connection: close` and writes its whole body
before it reads got a broken pipe, and never saw why. The body is now read to its end first.

**Another.** A body's time was worked out from the most that it might have, so one that dripped at 1 kB/s had
17 minutes. It now earns time only with the bytes that have come.

Progress is a stream of events on the query's own request, not a second call to poll. So there is no
state to look up or expire, and closing the stream cancels. An event names only the sites reached since
the last one: 3,000 names five times a second would be about 180 kB/s for each analyst.

The OpenAPI description is written by hand, and a test checks every reply that it sees against it, and
the list of calls both ways. On its first run it found two calls that nobody had described.

## The console

It is plain JavaScript modules with no framework and no build step, because it must load nothing from
outside, and a second toolchain would be the larger part of it. The editor is therefore a text area,
without colours or completion; the shell has completion. (It [has both now](console.md).)

Every node is made by one function, which turns strings only into text nodes, and the page's content
security policy forbids inline script. A test puts markup into a firewall rule and looks for it.

`JSON.parse` rounds whole numbers above 2^53, and a sum of bytes across 3,000 sites can be one. The
console keeps each number's source text. The same test asks for 9007199254740993.
