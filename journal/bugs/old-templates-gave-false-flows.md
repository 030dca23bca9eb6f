# Templates from before a router's reboot gave flows that never were

**Fixed.** Wrong answer. An independent model tester of the connectors found it, at 6c7137c4.

**How it showed.** A router numbered its templates anew. 100 flows of 100 kB became 115 of over 100 GB.

**Cause.** Templates and sampling rates were kept for ever.

**Fix.** `Runs` finds each restart from the sequence numbers or the uptime, also on a new port or after a crash. Data then waits for fresh templates, and flows for a fresh rate. A moved boot time alone is no evidence, since setting a clock moves it too. Templates are outdated and not deleted, so that two numberings that take turns lose nothing.

**Test.** `RebootsTest`.

**Cost.** If the first announcement is missed, data waits for the next, and is a gap beyond 8 MB. The file of templates is written about once a minute. An IPFIX exporter that reboots unseen and passes its old number looks like one that lost messages.
