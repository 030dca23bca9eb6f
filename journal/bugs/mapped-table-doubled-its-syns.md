# A table that was imported again with a map doubled its SYNs

**Fixed.** Wrong answer. A model tester found it, at the start of 0.5.0.

**How it showed.** A scan's 200 flows were imported as CSV, and again with a column of remarks and `--map`. They counted as 400.

**Cause.** A reworded record is known by the digest of its rows. A map's reader makes a bare SYN no reply, and the plain reader leaves that NULL.

**Fix.** Such a flow is also looked up under its other reading. The import then says that the site has it with other values. Changing either reader would have changed stored rows.

**Test.** `ImporterTest.aTablesSynIsKnownAgainUnderAMap`.

**Cost.** By reading, the two readers still differ for `::ffff:` addresses, ports of ICMP and flags of UDP.
