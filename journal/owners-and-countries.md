# Owners and countries

## The problem

Asking who owns an address was one of the three steps that an outside tester found impossible. The data is in MMDB files, which change every week and which
a site may not be licensed to pass on whole. So sites will hold different versions, or none.

## Whose file decides

| option | verdict |
| --- | --- |
| a function `asn(ip)` that each site computes from its own file | One address could fall into two groups, and a replay after the next update would give other rows. The manifest would no longer say what the answer is exact over |
| a column that is filled in as logs arrive | That is exact over the snapshots, but sites would still disagree, and those without a file would add NULLs that look like data |
| one version for the whole pact | Somebody must choose and license it, and every update leaves sites `outdated` |
| **the asker's file, beside the answer** | It changes no answer, but cannot filter or group |
| **the asker's file, sent as a list** | It can filter and group, and the answer names the mapping by its hash. A list has 100,000 rows at most |

The first three were only argued. We built the last two, since each covers the other's weakness. The second needed no new protocol, because it is an [attached list](attached-lists.md).

What neither can do is to rank all the world's owners or countries exactly in one question. The nearest way is to group by subnet, and show the owners beside the rows.

## On a real database

The tests read MaxMind's small test files. We also tried a complete GeoLite2-Country of 9.7 MB, on one core.

| `country_networks` of | networks | as a list |
| --- | --- | --- |
| Norway | 4,422 | 36 kB |
| Sweden | 13,720 | 113 kB |
| China | 20,009 | 188 kB |
| Germany | 70,780 | 696 kB |
| the United States | **over 100,000, so it is rejected** | |

An MMDB file is indexed only by address, so each new selection reads all of it. Six selections, in three alternating runs, took 1.2 to 1.7 s each without the library's cache of decoded records, and 0.9 to 1.3 s with it.
So the cache is on. The first selection in a new process took about 3 s either way. A peer keeps the lists that it has made until the file changes. No complete database of owners was tried.

## Details that matter

- A network is given an owner or a country only if that holds for all of its addresses. Looking up its first address would be cheaper, but would give a /16 to whoever has its first /24.
- With several files, `Blocks` cuts networks wherever any file changes. So a list's networks never overlap, and a join counts no flow twice.
- The files repeat their IPv4 data under Teredo and 6to4. A list leaves those ranges out, or it would be up to three times as long.
