# Hot keys

This entry was put together afterwards, from the code and its history.

## The problem

In an attack a few addresses are in most rows. Hashed by key, they all go to one reducer, and every
question waits for its slowest.

## The choice

Most plans need nothing: rows merge at the site and again at the custodian, so a key has one row for each
cell, however hot it is. What is left is a join whose rows cannot be merged first.

The asking peer has no statistics, but each seal can name its heaviest keys before anything is rehashed. So
the root decides (`Layouts`). A key that alone makes a tenth of a fair partition has its larger side spread
over all reducers, and its smaller side copied to them. That tenth was not tuned, and no other way, such as
sampling first, was built.

| the busiest reducer's rows, against the mean | without splitting | with |
| --- | --- | --- |
| `simulate join-key-skew`: three keys carry 30% | 2.24, of 16 reducers | 1.0, of 64 |
| `chaos skew`, real processes at 3bd9c07: ten keys carry 30% | not run | 1.08, of 16 |

The simulator's model deals rows evenly, so its 1.0 shows only that the keys are found.

## What it does not cure

A join that compares every pair under a hot key [is still quadratic](unseen-questions.md#slow-shapes).
