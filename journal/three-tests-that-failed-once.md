# Three simulation tests that failed once

Each had failed at one commit and passed at the next, and the guess was that something in them went by real time. Nothing does: on another day and with other JVM options, 0cfa68a4d gave the same 17 and the same 1.
A change that draws one more random number deals every test a new seed. So each was run with other seeds.

| test | at 0cfa68a4d | at 4c1af743a | what it was |
| --- | --- | --- | --- |
| `AdmissionTest`, analysts who arrive one by one | 4 of 4 seeds fail, with 17 to 41 429s | 0 of 8 | A fault of the line, which its last changes had fixed |
| `OwedAnswersTest`, peers that keep stalling | seed 1 fails | 0 of 90 | [A rare bug](bugs/busy-link-hid-a-delivery.md), now fixed |
| `FrameBudgetsTest`, a loss of power | not run | 1 of 8 | **Still open** |

A site that is without power for 20 s may cost 11 frames for each of its links. Seeds 1 to 8 give 5.3, 7.9, 10.1, 2.6, 7.8, 7.8, **11.9** and 10.1.
Each neighbour that suspects the site tries up to four relays, and each that finds the silence for itself tells all of its own neighbours. So the cost is highest when the silence is found early, and by several at once.

Trying no relay until a call waits would save three frames a link. It was not built: a site that is cut off from only some peers would then be missing from the first answer,
and the 250 frames are little beside the 16,000 for notes in the same time. The budget is unchanged, so about one change of the random stream in eight will break it.
