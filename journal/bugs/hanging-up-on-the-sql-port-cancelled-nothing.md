# Hanging up on the PostgreSQL port cancelled nothing

**Fixed.** Hang. An independent model tester of the clients found it, at 6c7137c4. 3acf31bf has it too.

**How it showed.** A client closed its socket during a heavy question with a deadline of ten minutes. Fifteen seconds later, two other sites each still used a core for it.

**Cause.** The connection's only thread waited for the verdict, so nobody read the socket.

**Fix.** `ReadAhead` reads it on a second virtual thread. At its end, the question under way is cancelled, and so is any that the client had sent ahead.

**Test.** `PostgresServerTest.hangingUpCancelsTheQuestion`.

**Cost.** 16 kB more for each connection. A client that closes only its sending half counts as gone. One that has sent over 16 kB ahead is seen to have gone only once those are read.

**Attempt to break it.** A request of 900 kB and 3,000 pipelined ones were answered without delay.
