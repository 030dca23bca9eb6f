# Two seeds of the simulator that failed

On 29cbc3e3, `./muster simulate mixed` failed on two of its first 200 seeds. Both cost time, and no answer was wrong. That commit had two changes of the protocol, for [long stalls](bugs/long-stalls-were-no-starvation.md)
and for [stuck roles](bugs/stuck-roles-got-no-backup.md), which were then undone. Neither failure seems to be their fault: a change of the protocol shifts the simulator's draws, and other faults then meet.
So the seeds pass again by luck, and both failures are open. To replay them, check out that commit.

**Seed 111.** Three of 31 sites were destroyed, and nine more may have lost copies of answers. Each of the nine waited for a quorum of members that vouch for their copies, which the others could not make up, so site-0004 was not ready after a minute.
That is [a recorded cost](bugs/wiped-replicas-vouched-for-each-other.md): the destroyed sites must be expelled, or an operator must accept the loss. The simulator's operator does neither in this case.

**Seed 40.** site-0035 had been given an older or empty disk, and became ready. Half a minute later it still turned down every request for its rows, while the simulator counted it as healthy, so a question that needed it was refused.
It was `recovering`, because four of its eight witnesses doubted their note of it. Only one of those four had lost a disk. The other three had probably been passed a note [with a doubt on it](bugs/notes-died-one-disk-at-a-time.md), which is new.
So the site waits for its operator although a sound witness has its note. Left to try: a witness that gets the same note from a source without doubt, or that had it before, should vouch for it.
