# Two seeds of the simulator that failed

On 29cbc3e3, `./muster simulate mixed` failed on two of its first 200 seeds. Both cost time, and no answer was wrong. That commit had two changes of the protocol, for [long stalls](bugs/long-stalls-were-no-starvation.md)
and for [stuck roles](bugs/stuck-roles-got-no-backup.md), which were then undone. Neither failure was their fault: a change of the protocol shifts the simulator's draws, and other faults then meet.
So the seeds passed again by luck. Each failure was then traced on that commit, and given a test that does not depend on a seed. Both seeds pass there once the fixes are applied.

- **Seed 40:** [a doubt spread to sound witnesses](bugs/doubt-spread-to-sound-witnesses.md).
- **Seed 111:** [the simulator's operators waited in line](bugs/simulated-operators-waited-in-line.md). The first guess, that too few members were left to vouch for answers, was wrong.
