# A shipper's misspelt or repeated parameter was dropped in silence

**Fixed.** Wrong answer. An independent model tester of the clients and connectors found it, at 6c7137c4.

**How it showed.** With a second `map=`, 20 denials became flows. With `time-zone=`, rows were five hours off. Both got a 200.

**Cause.** The call read the first value of the names that it knew, and looked no further.

**Fix.** Any other or repeated parameter gets a 400, as a wrong zone does, and nothing is stored.

**Test.** `ShippersIT.aParameterThatWouldBeIgnoredIsRefused`.

**Cost.** A URL with a parameter of its own must drop it.
