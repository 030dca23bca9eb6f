# pmacct's flows with microseconds were dated by their export

**Fixed.** Wrong answer. A model tester found it, at the start of 0.5.0.

**How it showed.** With `nfprobe_tstamp_usec`, a flow that began 20 minutes ago was stored as of now, with no doubt.

**Cause.** pmacct sends 154 and 155 in 16 bytes, as Unix seconds and microseconds. An element of an impossible length is passed over.

**Fix.** That form is read.

**Test.** `ElementsTest.pmacctsSecondsAndMicrosecondsDateAFlow`.

**Cost.** Any other impossible length is still passed over.
