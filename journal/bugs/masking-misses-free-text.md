# Masking misses some spellings of an own host

**Partly fixed.** A leak. A model found it by reading the code and the manual.

**How it showed.** A text in `rule` or `reason` has an own IPv4 address inside a 6to4 or NAT64 address. It is shown as it is. So are host names, and addresses that are written as one number.

**Cause.** `Pseudonyms.show` knows only some spellings, and no list of them can be whole.

**Fix.** Each own IPv4 network now brings its 6to4 and NAT64 (`64:ff9b::/96`) forms, as it did its IPv6-mapped one. That masks them in text, and also in `src_ip` and `dst_ip`, where they were shown too.
At first they were placed with the other blocks, largest first. That moved 0.4.0's pseudonyms under one of 9,000 secrets for a site that owns all of IPv4, so they are now placed last. A form that overlaps a listed network is left to that.

**What is left.** A host's name, and its address as one number. A site does not know its hosts' names, and under 10.0.0.0/8 16 million numbers of nine digits would be rewritten, such as rules' IDs.

| option, on paper | why it lost |
| --- | --- |
| make `rule` and `reason` `"never"` by default | It closes the leak. But every site would then decline `SELECT * FROM firewall`, the cookbook's recipe for botnets, and three of the hunt's questions |
| show them as NULL, or as a keyed hash | `reason = 'botnet'` would find nothing, which is a wrong answer |

**Test.** `EmbeddedAddressesTest`. Its case for the two forms had been expected to fail, and `soIsItsNameOrItsNumber` is.

**Cost.** Twice the blocks for IPv4 networks, and so one more step in the search for each address. That was not timed.
