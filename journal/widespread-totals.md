# A budget for totals of widespread addresses

## The problem

Totals for addresses that ten sites saw were charged as statistics. But [two answers that differ by one site](bugs/absence-gives-a-sites-totals.md) give that site's own totals.
A site cannot know whether it will be missing from the next answer, so it can only limit how many such totals it helps to make.

## The options

Each row is one asker's hour at one site, under the default limits. Real plans went through `Disclosure` and `Budgets` until they were declined; no peers ran.
The full charge is the one that a scoped question already paid. The busy hour is one analyst's in an attack: 128 flagships, and then 192 rankings of 20 sources.

| charge | a site's totals, with their addresses: in one question | in an hour | flagships in an hour | answered in the busy hour |
| --- | --- | --- | --- | --- |
| As statistics, as before | 100,000 | 1,333,000 | 6,000 | 320 |
| In full | about 4,000 | about 16,000 | 126 | 129 |
| **`widespread_bytes`: 48,000 for a question, 300,000 for an hour** | 4,000 | 25,000 | 200 | 320 |

The full charge is tighter, and would let `WidespreadKeys` go. But it declines most of a busy hour. It also fails `checks/policy`, which demands that
a list of widespread addresses costs fewer than ten disclosed rows: there, 2,328 addresses that were charged in full took 1,432.

So the totals have a budget of their own, on top of the 192,000 `disclosed_bytes`. Its hour holds 128 flagships of 1,500 bytes and one blocklist of 84,000, with 8% to spare.
Its limit for a question is that of `disclosed_bytes`, since a lower one would make a threshold of ten sites stricter than one of nine.
The totals still count as statistics too, so an operator who has lowered that limit keeps what they chose.

## A wrong guess

Such a budget was once rejected, because a site that has run out of any budget is missing all the same. That is true, and it does not stop the subtraction. It cuts the yield to a 53rd.
