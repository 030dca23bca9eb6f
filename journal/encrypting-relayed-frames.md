# Encrypting relayed frames

**The problem.** A relay could read what it passed on, but routes are chosen below the policy. So [an asker read another site's rows](bugs/asker-read-rows-as-a-relay.md).
Confining relays to a question's scope had already [left healthy sites out](bugs/scoped-question-lacked-a-relayed-site.md).

**The options.** Only the last was built. The others were judged by reading.

| option | verdict |
| --- | --- |
| Bar the asker, and log every relay | A peer has one route to each site, so each further bar loses answers. Two sites behind NAT could still not be asked together |
| Convert the roster's Ed25519 keys to X25519 | It needs no round trip. But it uses one key for two purposes, a stolen key opens all past frames, and it does not tell which peers can decrypt |
| A key for each run, carried in every relayed frame | The origin already signs those frames. Release 0.2.0 ignores the field, and relays the frame unchanged |

**The construction.** X25519 between the two runs' keys, HKDF-SHA256 with both sites' names and public keys for one key in each direction, and AES-256-GCM, all through the JDK.
Nonces are random, since a machine that resumes from a snapshot would repeat a counter. The signature's serial number already stops replays.
Probes stay in the clear. One introduces two peers, and a frame for a run that has ended is repaired like any lost frame.

**What could not be deleted.** The plan was to delete the rules that confine relays. A peer of 0.2.0 cannot decrypt, and must still be reached, so they stay for the way to such a peer.
They went in 0.4.0, which refuses the links of 0.1.0 and 0.2.0 by their `Hello.release`. Raising the wire version would have shut out 0.3.0 too.
A relayed frame without a sound key is now dropped, so no relay can force plain text by withholding one.
Two fields of a twin's `Claim` could not be deleted: 0.3.0 signs them, and a parser that does not know them would write them in another place, so that the signature failed.

**Downgrades.** A site that has shown a key is not taken for an old peer again while this peer runs. Nor is a site taken for one [on the word of an old frame](bugs/replayed-frame-turned-encryption-off.md).

**In the simulator** envelopes have the real length, and open only at the right run, but hide nothing, since the network must weigh the rows in them. `CallsTest` uses the real ones.
