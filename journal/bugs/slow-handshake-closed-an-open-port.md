# A site whose handshakes were slow declared that it could not be dialled

**Fixed.** Wrong verdict. The developers found it in the logs of a run of an independent referee.

**How it showed.** In a start of 1,800 sites on eight cores, ten signed that they were outbound-only, and then took it back. Each such record is stored by every member.

**Cause.** Members reply four seconds after they have begun to dial back. A dial counted only once its handshake was over.

**Fix.** A site concludes nothing while a handshake is under way at its port.

**Test.** `NettyTransportTest.aSlowHandshakeShowsThatThePortIsBeingDialled` tests what the transport reports. The verdict itself has no test, since the simulator has no slow handshakes.

**Cost.** A port that only strangers can reach, and at which one always waits, is not found to be closed to members.
