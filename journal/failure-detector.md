# One failure detector with named states

## The problem

The detector was spread over seven classes round a record with six flags, of whose combinations few could occur. Its state machine
was written down nowhere, so nobody could say what a new rule would meet.

## What was done

Four of the flags and one enum turned out to be seven states, and the other two flags are three states of the link. `FailureDetector` now holds every
transition, and the package's comment lists them. It sends through one function, so a script
can drive it with no network, and shows each transition and each frame.

The rewrite was meant to change no behaviour, because several of its rules came from failures that took thousands of seeds to find.
Ten seeds of `mixed`, with 2 to 132 sites, gave the same trace digest before and after.

## What was removed, and what was not

We expected the [ablation](ablation.md) to remove several of its mechanisms. It removed none. Without relays, the word to the neighbours, the
difference between stalled and gone, the spreading of a healed cut, or quicker renewals after losses, a fault test fails. What went was the part that
served bridges and successors: three methods.

One rule is kept without evidence from the simulator, which has no busy machines: the timeout stretches when two or more sites reply late. The simpler
form, in which any one late site stretches it for all, was within the spread (p99 +320 ± 187 ms). It was not taken, because one member could then
slow every suspicion by delaying its own replies.
