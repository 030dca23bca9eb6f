# A site whose handshakes were slow declared that it could not be dialled

**Fixed.** Wrong verdict. The developers found it in the logs of a run of an independent referee.

**How it showed.** In a start of 1,800 sites on eight cores, ten signed that they were outbound-only, and then took it back. Each such record is stored by every member.

**Cause.** Members reply four seconds after they have begun to dial back. A dial counted only once its handshake was over.

**Fix.** A site concludes nothing while a handshake is under way at its port, for five checks at most. Those outlast a handshake.

**Test.** `NettyTransportTest.aSlowHandshakeShowsThatThePortIsBeingDialled` tests what the transport reports. `PortCheckTest` tests the verdict.

**Cost.** A port at which handshakes begin and never end is found to be closed 30 s later.

**Attempt to break it**, by an independent model tester. The wait had no end at first, so a site whose firewall let TCP connect and dropped TLS never became outbound-only. That gave the limit.
