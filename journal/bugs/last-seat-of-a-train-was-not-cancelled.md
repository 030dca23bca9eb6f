# The request that filled a train could not be cancelled

**Fixed.** Wasted work, and memory that stayed counted. `./muster simulate overload --sites 12 --seconds 60` found it.

**How it showed.** A minute after the last query, a site still counted 390 bytes of outgoing rows.

**Cause.** A call has one handler for being abandoned. A full train leaves at once, so the request set its own, and the train's then replaced that.
The site computed the abandoned query, and counted rows for a reply that could never leave.

**Fix.** The train's handler is set before the request boards.

**Test.** That scenario, in `ScenariosTest`.

**Cost.** None.
