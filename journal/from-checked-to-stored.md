# From the last verdict to the stored answer

## The problem

At 3,000 sites [the asker's check took 0.3 s, and storing 0.55](where-the-time-goes.md). The round trips need 0.07 and 0.33: one way to the asker, one round trip to a coordinator, and the twelfth of sixteen to the replicas.
A real pact of 48 sites took 0.14 and 0.33, and one of 768 took 0.12 and 0.45.

**Only a cliff was removed. The typical answer is no quicker.**

## Where the rest goes

A made-up manifest of 3,000 sites and 185 checked steps is 770 kB of JSON. These are ms of processor time under the quick compiler, once warm, on a busy Zen virtual machine. Other runs took a third less.

| at | step | ms |
| --- | --- | --- |
| root | writing the text; deflating and encrypting it | 17; 11 |
| asker | opening it; parsing it | 5; 24 |
| asker | hashing the claims; checking 370 signatures | 10; 23 |
| asker | writing the text anew | 17 |
| asker | opening it again, putting the manifest in columns, and deflating | 38 |
| asker | opening the stored answer for the client | 17 |
| | **all** | **162** |

A thread of a machine that is half busy waits about as long as it runs, which accounts for the 0.3 s that a large pact adds.

## What was kept

A draft of over 256 kB was offered and then fetched, in two more round trips. With every step checked, and three seals in a cell, the manifest alone takes 259,000 bytes of those 262,144 (`AnswerSizeTest`).
So in a surge nearly every heavy answer would have been fetched. A draft of up to 512 kB is now pushed. The gain of about 0.3 s is counted, and not measured.

## What was not

| idea | why |
| --- | --- |
| **Storing while the steps are checked** | The text holds the checkers' signatures, and the ID is its hash. It would take a new format, with the confirmations stored apart |
| Storing while the asker inspects | It saves only the 33 ms of claims and signatures, since the asker must write its own text first. It would sign and store what a lying root sent, on its own quota |
| The root sends the manifest as a message, and not as text | It saves 45 ms. But the asker would no longer check the very text that others will verify |
| Writing times with `LocalDateTime.toString` | Tried: 14 ms for the text, against 12 |
| The nearer of the two coordinators that the asker is linked to | 37 ms on average, by the round trips' distribution. Not built |
