# Masking a site's own hosts

## The problem

A site had two choices, and both were bad. Under the default policy, any member could read which of a hospital's hosts
talked to whom. With the setting `own_networks`, the site declined every question whose rows held one of its hosts. On
logs with outbound traffic that is nearly every question that groups by an address. An outside test saw such a hospital
decline the flagship, and 11 of the cookbook's 26 recipes were refused. The check also needed a rule for each way to
disguise an address, and still let counts and orderings of the hosts through.

## Where to mask

We built one design. The others were set aside on paper.

| option | verdict |
| --- | --- |
| leave out the rows with an own host | Nearly every row has one |
| mask the rows as they leave | A filter, a count or an ordering still sees the real address, and reads it out bit by bit |
| rewrite the plan | Every operator needs a rule, and a forgotten one is a leak |
| mask when logs are stored | It costs a question nothing. But the site loses its real addresses, and cannot correct its list of networks for the logs that it already has |
| **mask the table that the plan reads** | No operator can see a real address, including the operators that are added later |

There are two ways to read a table, so there are two places. Rows are masked once as they enter the copy in memory
(`SnapshotReader`). A scan of the store passes the columns through a function (`MaskedScan`). `MaskedViewTest` holds
both to one rule: the site must give the same results as one that had logged the pseudonyms in the first place.

DuckDB cannot push a condition through a function, so a look-up over a week would mask every row. A test against constants
is therefore also made on the stored column, with each pseudonym turned back. That test must depend only on the masked
value. If `src_ip = '10.1.2.3'` let the real host's rows through to `1 / 0`, the error would show that the host exists.

## What a pseudonym is

| option | verdict |
| --- | --- |
| one address for all own hosts | Counts of victims and the search for beacons need to tell hosts apart |
| a prefix-preserving cipher, such as Crypto-PAn | Subnets survive. But one host that is recognised gives away its neighbours' prefixes, and anyone can send a packet to be recognised |
| IPv4 addresses in `240.0.0.0/4` | That is 89,000 for each of 3,000 sites, which is too few. Hosts of different sites would collide, and spoofed floods use that range |
| a keyed hash | It needs a table to be turned back, and a look-up could not use the stored column |
| **a keyed permutation of each network, into a block of `e000::/4`** | Hosts never collide within a site, and resolving needs no state |

The permutation is a Feistel network of ten rounds over the host bits, with SipHash as its round function. It has the shape of FF1,
which is not defined for domains as small as a /24. The price of this choice is that `subnet()` says nothing useful about own hosts.

The secret is derived from the site's private key. So it outlasts a lost disk with no new file to back up, and a stolen key
is replaced together with it. A secret in its own file would keep the pseudonyms across a change of key, but the thief would keep them too.

## The warning

Only a site knows which addresses are its own, so the root cannot tell whether `src_ip = '192.0.2.7'` lost a match. We therefore
warn whenever a covered site masks and the plan reads a masked column. That is often, but a narrower rule would miss cases.

## What it costs

`EngineBenchmark` on full-size logs, with masking off and on alternately, three runs each, on one core of a shared machine.
The figures are a site's processor time for one question.

| | off | on |
| --- | --- | --- |
| from memory, the attack's mix, inbound logs | 1.31 to 1.33 ms | 1.30 to 1.32 ms |
| from memory, the attack's mix, two-way logs | 1.23 to 1.27 ms | 1.26 to 1.32 ms |
| bytes sent for that mix, two-way logs | 63,891 | 65,396 |
| from the store, a look-up, two-way logs | 3.7 to 3.9 ms | 4.4 to 4.6 ms |
| from the store, the flagship, two-way logs | 18.5 to 19.8 ms | 48.0 to 50.0 ms |

Questions about the last hour pay 3% or less on average, which is about the spread of the runs. **A longer question that groups
by an address takes 2.6 times as long.** An address has three parts, and each is a call from DuckDB to Java.

We guessed that masking each chunk three times was the cost, and kept the latest result between the calls (`f36636a`).
The flagship then took 41.2 to 47.6 ms, which is a gain hardly larger than the spread, so we removed it. A profile put about as much
time in copying the chunks as in masking them. The remedy that we did not build is to group by the stored address and to mask only the groups,
which is sound because the permutation keeps hosts apart. It has [since been built](searching-history.md), in `StoredAggregate`, and `MaskedScan` has become `StoredScan` and `MaskedColumns`.
