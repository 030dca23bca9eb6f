# Sampled pseudowires gave invented addresses

**Fixed.** Wrong answer. An independent model tester who worked from public reports and specifications found it, at 6c7137c4.

**How it showed.** Two frames gave flows from addresses that were never on the wire.

**Cause.** After the MPLS labels, a MAC address that began with 4 or 6 was read as an IP header.

**Fix.** There, IPv4 needs its checksum. IPv6 must not read as an Ethernet frame with IP in it, and needs a routable source. Other samples are skipped.

**Test.** `LookAlikesTest`.

**Cost.** IPv6 has no checksum, so a frame that carries no IP can still pass by chance.
