# An imported sFlow capture has no sequence gap

**Fixed.** A false all-clear. Found by an independent model tester of the connectors.

**How it showed.** A pcap file with one agent's datagrams 1 to 5 and 16 to 20 was imported without a note or a gap. The same datagrams in a raw file gave the gap.

**Cause.** `SflowDecoder` gave `header` the datagram's place, where its sender is meant. In a capture the place names the packet, so each datagram is a new agent's.

**Fix.** Both calls pass the sender.

**Test.** `SequenceNumbersTest.anSflowAgentIsTheSameInEachPacketOfACapture`.

**Cost.** None.
