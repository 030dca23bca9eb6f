# Binding a statement's parameters had no deadline

**Fixed.** Crash or hang. It was found by an independent tester of the clients.

**How it showed.** On the PostgreSQL port, with a deadline of 2 s, a long statement with 256 repeated parameters had no reply after 90 s, and kept a core busy after the client had left.
An array of 100,000 elements took 25 ms for each of its uses, and an `IN` list of 30,000 times with offsets took 19 s.

**Cause.** Each of the plans that find the parameters' types got a whole deadline of its own, and the other work of a Bind had none. A long array was parsed again at each use.

**Fix.** `PactQuestions.byDeadline` gives one deadline to all the work of a Bind, and to finding the types for a Describe. A cancel stops that work too. A long array is parsed once.

**Test.** `PostgresServerTest.bindingParametersHasOneDeadline`, which fails without the fix.

**Cost.** A statement whose binding takes longer than its deadline now gets `53000`, where it might have been answered late. The question's own deadline still begins when it is executed. This is reasoned.

**Attempt to break it**, by an independent tester, on 5192752f, before the mends above. With a deadline of 2 s, 30,000 times with offsets and a long statement
with 256 repeated times were each stopped within 2.3 s, and left the peer idle. A cancel ended a Bind at once, and the connection went on working.
