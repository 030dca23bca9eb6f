# A pact that outlives its founders

## The problem

Every test pact consisted only of founders, so every peer found the whole roster in its charter. A real charter
names a few sites of 3,000. An outside test of ba52707 grew pacts by admission, and found these faults.

1. An expelled sole founder restarted with an empty disk, and captured a newcomer. The newcomer dialled its contacts
   only if a roll call failed, and one answer against no silence succeeds. The founder then read its rows.
2. With 70,000 departed sites, a newcomer was not ready after 100 s. All records went in one message, which broke
   the limit on a message's fields.
3. A peer that reached one neighbour only through a relay was never ready, and reported no problem.
4. An expelled peer that kept running said that it was ready.

## Whom a newcomer believes

Nothing in the charter can show that a founder has since been expelled. The only other evidence is the addresses that
the operator has configured. We built only the last of these options, and set the others aside on paper.

| option | why not |
| --- | --- |
| Always greet the contacts, but do not wait for them | The expelled founder may answer first, or the contacts may be down just then |
| Wait for every contact | A wiped site could never return once one of its contacts had gone for good |
| Have stewards sign recent members into each admission | Stewards work offline and would need a fresh roster. The list also ages, and cannot be changed without them |
| **Wait until the members heard outnumber the silent contacts** | Chosen |

`Bootstrap` copies the contacts' rosters before the first roll call. After two seconds, any admitted member may stand
in for a silent contact. A founder counts only if it is a contact, since founders are the ones in doubt. A restart with
an intact disk skips all this. `muster site join` refuses a site that has no contacts, because nothing could protect it.

What remains: a site whose contacts are all founders is as exposed as before, once most founders have been expelled.
A running peer that would be in that position after a lost disk reports `contacts_outdated`.

A member that turns an expelled site away now shows it the signed expulsion, if the site has proved its last key.
The site then stops being ready, and says why.

## Copying a long roster

A peer now pulls the records that it lacks in pages of 1 MB, and the sender keeps no state between pages. With 70,000
departed sites (47 MB), a newcomer was ready after 19 s on four shared cores. We did not prune departed sites: an
expulsion must last for ever, or the old admission could be shown again.

## Relays

Readiness wanted each neighbour to be linked or suspected, and one behind a relay is neither. It now asks whether the
neighbour is reachable. In a pact of eight, each of three peers restarted with each of its seven links cut in turn.
Before, all three got stuck. Now all 21 restarts were ready, most in about 4 s.

## What few founders then showed

The simulator, the drills, the benchmark, the integration tests and `checks/` now have at most three founders. Up to
128 other sites really join as the pact starts. More than that start with the roster on disk, since joining at once
would send every record to every site. Joining is slower than being founded: 120 simulated sites were all ready after
15.0 s with three founders, and after 4.2 s as founders (one seed).

**A refusal named 9 sites of 18.** Seed 198 of `mixed` had a root that had just lost its disk, and knew only the
founders and those who had dialled it. Custodians already resigned until they had caught up. Roots now do the same,
except for the asking peer itself, which is the last resort.

**Every newcomer called every founder.** A starting site asks its witnesses about lost logs, and picked them from the
charter's roster. It now waits for `Bootstrap`. Of 120 simulated sites, 24 call a founder unprompted before they have
a roster, against 114 before. In that one run the last site was ready later for it, after 15.0 s against 12.1 s.

**A wrong guess.** `SlowCellTest` failed with three founders, and we blamed them. It was as unreliable with 300: over
four seeds, the round failed to begin ahead for 4 of 48 questions with three founders, and for 3 of 48 with 300. All
seven had stalled a site that could be its cell's aggregator, which is another case. The test now stalls only others.
