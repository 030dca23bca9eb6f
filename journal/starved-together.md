# A pact that is starved together

## The problem

An independent referee runs 3,000 sites on one machine of 32 cores, 50 to a process, with four analysts, a batch at each site every ten seconds, and churn.
f9e5d496 passed it, and 6c7137c4 refused most questions. [A first fix](bugs/slow-disk-multiplied-its-own-work.md) was tried on 50 sites only. At 9550106e6 the pact [did not even start](bugs/declined-roll-call-looked-like-a-majority.md).
**It starts now, but still fails that referee.**

## How it was traced

A patched build counted frames by their kind, and dials by their cause. 900 sites on eight cores showed the collapse in five minutes.
That is harsher than the real run: other work shared the disk, and a fault strikes 6% of the sites. f9e5d496 answered 31 of 33 there, with a median of 13.6 s.

Each line adds to those above, and is one run with seed 6101. The counts are thousands in the worst 30 s. Changes on one line were not measured apart.

| change | `starved` | notes | passed notes | probes | answers |
| --- | --- | --- | --- | --- | --- |
| none | 250 | 227 | 97 | 248 | none |
| Among starved peers, each says so once a minute. A note's calls last as long as notes have lately taken. A process has four threads for routine writes, which take turns at a slow disk | 78 | 144 | 123 | 221 | none in the first 90 s |
| A note is passed on once, and not to a witness that is writing it. Starved peers renew slowly, pass on no doubts, and ignore word of healing | 99 | 155 | 58 | 329 | none |
| They wait 3 s before a suspicion, and keep witnesses whose machines acknowledge. This run had ten cores | 79 | 85 | 42 | 167 | 3 of the first 4, and then none |

## At 3,000 sites

Both runs had all those changes, and seed 6101.

| ready after | what followed |
| --- | --- |
| 159 s | The referee's own 3,000 threads took 23 cores, in the kernel, so it sent few batches and its faults came late. Questions took 1.4 to 7 s after the first four. The run was stopped, and proves nothing about churn |
| 122 s | Python's switch interval was raised to 0.2 s, which kept the referee quiet. The first seven questions took 11 to 17 s. After three processes had been killed, most were refused: 8 of the 17 that were owed got an answer. The checks of rows, manifests, deadlines and durability passed. Other work began on the machine during this run |

Late in the second run, the loops took 22 cores, and probes were the largest part of their profile. 2,549 threads waited to sync an audit log.

## Fewer probes

Three more changes followed. A note that is known to take over 3 s is renewed every 10 s, and not every 1.5 to 4. One that is still being written is not sent again merely for a new edition.
And lapsed calls no longer quicken a starved peer's renewals to 0.2 s. In the model, 48 sites with disks of 4 s then send no more frames than with quick ones, once they have found that out. The first ten seconds still cost 23,000 frames, for about 1,400.

Both runs had seed 6101, the raised switch interval, and a machine that was otherwise idle.

| build | ready after | what followed |
| --- | --- | --- |
| 66aa15897 | 149 s | 15 of 27 questions were answered, in 8 to 18 s. **There is no verdict**: the referee's PostgreSQL had gone when the rows were to be checked, and we did not find why |
| 1113ea564, which also [tells quick members at once](bugs/quick-members-were-told-too-late.md) | 157 s | **It failed**: 9 of the 20 owed questions were answered, where half must be. The other six checks passed |

That fix has since added 24 notices to each late note, since telling fewer members gave a wrong answer. One run each cannot say whether that fix made the difference. In the first, the loops took 16 to 20 cores, and at times 2,400 threads waited for audit logs, mostly in the kernel's throttle of writes.

## What remains

- **The disk.** 256 threads got 735 atomic replacements a second from it, or 2,500 synced appends, beside other work. Notes want about 3,000 replacements, and each question 3,000 appends to audit logs.
  Writing notebooks in place would cost a third as much. Their inodes' times are evidence of a rollback, so that needs care. It has not been tried.
- **The loops.** Probes are still about a sixth of their samples, and reviewing admission at each frame is a tenth.

## Wrong guesses

- The failed start was taken for a regression. Its cause is older.
- Counting very late replies as 3 s was not enough, since the timeout fell again between them.
