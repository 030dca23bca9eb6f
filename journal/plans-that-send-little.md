# Plans that send little

## The problem

Every question runs at 3,000 sites, a fifth of them on 20 Mbit/s. What a site computes and sends is
multiplied by both numbers, and each further stage is a network hop for the analyst. No statistics
exist to plan with: the asking peer knows nothing of other sites' data.

## What was built, and what each part is worth

Each choice was turned off in turn (the switches and the probe are in commit f0dcc6b). Twelve sites of
full synthetic size, in two cells, in one process; the best of five runs, on a shared machine with a
load of about 100, so trust the bytes more than the times. "Slices" is what one cell of six sites
sends to 64 reducers.

| question | plan | site, ms | site, kB | slices, kB |
| --- | --- | --- | --- | --- |
| flagship | as it is | 19 | 118 | 993 |
| | no grouping below joins | 118 | 378 | 2,879 |
| | no shared scan | 47 | 118 | 993 |
| | no hashing by prefix | 16 | 118 | 991 |
| flagship, any blocklist | as it is | 14 | 239 | 2,006 |
| | no grouping below joins | 82 | 1,764 | 15,232 |
| | no shared scan or exchange | 20 | 338 | 2,836 |
| | blocklists broadcast | 15 | 240 | 11,371 |
| distinct sources and sites, by protocol | counted apart | 38 | 251 | 2,068 |
| | counted together | 26 | 223 | 1,753 |

**Grouping below joins** matters most. A site groups its window by source and then tests the
blocklist; both sides of a join across sites are grouped, each with a count by which the other side's
sums are multiplied. Without statistics, the only guard is what a column means (`Variety`): nothing is
grouped early by a raw timestamp.

**Containment across sites.** The design offered a broadcast of the networks, or a join for each
prefix length. The first copies every list to every reducer. The second sends an address once for
each length, and must then remove double matches. Instead, addresses and networks are both hashed on
their first 20 bits (48 for IPv6), and only the wider networks are broadcast. An address is in one
partition and meets all its networks there, so semi, anti and outer joins need nothing more. That is
5.7 times fewer bytes than the broadcast. It also keeps a /24 together, so the flagship groups by
subnet and takes its top 100 without a second rehash. The risk is skew, when most addresses share one
prefix, as a site's own hosts do; so it is used only in plans that gain from it.

**`site` is a constant at a site.** A last pass says so. It removes `site` from the keys of joins and
groups at home, and turns `count(DISTINCT site)` into the number 1. Only then do the flagship's two
branches have the same keys, and share one scan and one aggregate.

**Percentiles** send each value with its count, and are finished by a running total. The engine needed
no percentile function.

## Wrong guesses

- I expected counting two distinct columns apart to send less. It sends 13% more and costs a second
  aggregate. It stays for a reason that twelve sites cannot show, and that I have not measured:
  together, every pair of source and site goes to the reducer of its group, and with three protocols
  that is some 60 million rows on three peers.
- The rule that groups below joins fired a second time on its own output, and added a column of ones
  to each side. Every answer was right, so only a test of the plan's shape showed it.

## Still expensive

At the same size, the cookbook's dearest questions send 1.1 to 1.6 MB from a site (new sources, lateral
movement, calls to blocklisted addresses), and the beacon question takes 570 ms there, for a window
function over raw rows. A semi join across sites cannot filter at the site without a second round.
