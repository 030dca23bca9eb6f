# One address without a token shut the HTTP and PostgreSQL ports

**Fixed.** Crash or hang. It was K10 in the review of f9e5d496.

**How it showed.** While one address held 1,100 idle connections to the HTTP port and 300 to the PostgreSQL port, no batch and no
question got a reply.

**Cause.** A full port turned away the newest connection, whoever held the others.

**Fix.** Both ports use `ConnectionLimit`. A new connection displaces the oldest one that has shown no token, from the address
that has the most of those. An address with over half of the places gives way even if it has a token, and displaces no other
address.

**Test.** `strangersCannotTakeEveryConnection` in `HttpServerTest` and in `PostgresServerTest`, which fail without the fix, and
`ConnectionLimitTest`.

**Cost.** When a port is full, the address that holds most of it can lose a connection that is in use, as a proxy in front of the
peer might. This is reasoned.

**Attempt to break it.** A real peer was flooded with 2,000 idle connections from as many addresses, and with 1,200 unfinished bodies from one.
A batch, and a question on each port, were served during both.
