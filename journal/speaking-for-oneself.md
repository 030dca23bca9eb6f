# A member speaks only for itself

## The problem

A review patched one member of a pact of 33, and gave it only its own key. It held no role, and yet:

- It answered in the root's name, because a relay's word for a frame's origin was believed. 24 of 32 answers were forged, and `muster verify` called them sound.
- It put every site into `recovering` with one false note each, and had 61 of 64 questions turned away with false reports of overload.
- It passed every question on to all sites, and got all their rows.
- It failed all of 32 questions by replying "division by zero".

All were missing checks. [security.md](../docs/security.md#who-may-send-what) now lists the check on each message.

## The choices

These were argued, and no alternative was built or measured.

**Relayed frames are signed by their origin.** A key for each pair of members would be cheaper for each frame, but a
relay is needed just when the two cannot agree on one. Only about two frames are relayed for each answer.

**Roles are appointed, and not worked out from rank.** Serving only the top few ranks needs no signature. But peers
disagree about who is alive, so a fixed cut-off either blocks a rightful successor or lets several others take rows. The asker signs the root's
name, and the root signs each aggregator's. A site skips both checks for its slot's first owner, which is nearly always the caller.

**The asker holds no role in its own query.** Otherwise it could see, as an aggregator, all that its budget keeps out of the answer.

**The asking peer checks the answer, and asks a second root about anything else.** A refusal, a failure or a 429 cannot be checked from its text.

**A lone failure is believed only if a value could cause it.** Treating every lone failure as a missing site would be
simpler, but a division by zero at one site must fail the question. So a member can still fail such questions, at a limited rate and under its own name.

**The root sets a query's place in the queues**, from the time after which it will really give up.

**A site believes only its own signature on a note.** That left a hole: the roster forgets a replaced key, so a site with a new key and an
empty disk would have seen no loss. Keeping old keys would make the roster grow with history. Instead such a site takes its witnesses' word until
one inquiry under the new key has ended. The worst that a liar can then do is to cost the operator one acceptance.

## What it costs

Signatures for each answer, counted in `./muster simulate attack --sites 48 --seconds 60`, seed 1:

| | made | checked |
| --- | --- | --- |
| before (ba52707) | 58.3 | 57.5 |
| appointments | 9.1 | 15.5 |
| the asking peer's check of the seals and the root | | 9 |
| relayed frames and notes | 2.8 | 1.5 |
| requests to store, and replicas' receipts | 25.5 | 39.9 |
| after, in all | 96.0 | 124.0 |

At the review's 16 µs to sign and 44 µs to check, that adds 3.5 ms to an answer that takes about 800 ms in `deep`. This is a calculation. It leaves out
the reading of the answer at the asking peer, and the signature on each copy.

The same scenario, on seeds 1 to 4, without (81c02e5) and with the appointments and the asking peer's checks:

| | without | with |
| --- | --- | --- |
| steady p50, ms | 1,230, 1,232, 1,271, 1,261 | 1,290, 1,308, 1,273, 1,292 |
| surge, answers | 1,332, 1,138, 1,169, 1,079 | 1,351, 1,175, 1,115, 1,078 |
| surge p99, s | 6.7, 9.1, 8.9, 7.2 | 7.0, **11.3**, **10.1**, 7.2 |

The surge's p99 is worse on two seeds. The likely cause is that a small cell has few fast members, and one of them may now be ruled out as the asker. That was not confirmed.

## What went wrong

Each of these was found by an existing fault test, once the asker no longer led its own queries.

- **An asker that had been cut off was missing from its own answers.** Its cell's aggregator still suspected it. The root now waits for a wider seal if one calls the asker unreachable.
- **A mute member held one answer up for 14.9 s.** It and the asker owned all the cell's slots, and the stand-in roots had not yet learnt that it was mute. The asker now passes over a mute root, and keeps to one stand-in.
- **Our first form of that rule overloaded a root.** It kept to one slot whenever no owner was fit, which in a new pact is always. It now does so only if no owner can lead at all.
- **Questions were refused after a restart of the whole pact.** Roots resign until they have caught up, and the asker fell back on itself, whom nobody follows. It now asks them again.

## How it is tested

`HostileMember` wraps a peer's transport, so the same attacks run in `./muster simulate hostile-member` and against real
processes in `MisconductIT`. `DeliberateBugsTest` takes out 15 defences one at a time, and the scenario must fail without each.
Its first form ran for 40 s, and did not catch false notes: a site hears from its witnesses only once a minute.
