# A hosts file is no blocklist

**The problem.** Feeds publish `0.0.0.0 bad.example` beside their lists of addresses. Importing one said "20 rows stored; 0 malformed" and left a list of `0.0.0.0/32`, so every question about blocklists gave an all-clear.
Following, fetching and attaching it did the same. Each line is, by itself, an address with a remark.

| option | verdict |
| --- | --- |
| Call `0.0.0.0` and `127.0.0.1` malformed | Lists of bogons name them. A file with another sinkhole, or with the usual `ff02::1 ip6-allnodes` at its top, would still replace the list |
| Refuse a file with one such line | Real lists of "address name" have names that resolve to loopback. One would freeze the feed |
| Refuse any name after an address | That is a common form of real lists |
| **Refuse a file in which most entries send a name to nowhere, or three or more to one address** | Chosen |

`HostsFile` is the one rule for all four ways in. Unlike a text that reads like a server's error, such a file is refused even as a site's first list.

**Wrong guess:** that any word after a loopback address would do. `::1,scanner` is a sound entry, and a test had it. The name must have a dot, or be one of those that every hosts file begins with.

**What it cost.** One anchored pattern for each entry, which was not measured. A list that is mostly one address with three or more of its names is refused until those are put after a `#`, as the message says.
A list of names with a few addresses among them is still loaded, with a `malformed` gap, because feeds of that kind exist. [It no longer replaces a list of addresses](judging-a-feed.md).

**Also.** A bad row in a CSV of networks left a gap on every table, since the importer cannot tell a bad row's table. It now sends no gap of logs for a file that gave entries. The list has its own, which goes with it.

## An independent attempt

An independent model tester imported 18 forms at a real peer. Three hosts files still replaced the list: one with a sinkhole in each family, one that named a machine of its own before the sinkhole, and one with `;` straight after each name.
The rule had taken the first ordinary address for the sinkhole. It now takes the commonest of each family, among the first 1,000. Counting every address with three names would have refused real lists of shared servers.
Files for dnsmasq, Unbound and response policy zones were refused already.

## Names without dots

Such a file still replaced the list. A line now counts if blanks alone part its address from words that could all be names. A machine's own file has no sinkhole, so it is known by `localhost` in its first line and names in all others.
The first attempt refused the one-line list `::1 scans`, which tests demand. One such line is ambiguous, unless its address is `0.0.0.0` or `::`. It stays under the rule for one address amid words, by which it replaces no real list.
