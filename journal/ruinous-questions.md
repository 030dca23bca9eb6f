# One question against every peer

Any member's question runs at every site, so a question that harms one peer harms the pact. The
[outside check](outside-check.md) tried nineteen that were meant to. Two kinds got through.

## Text that multiplies

`replace(repeat(host(src_ip), 200), '1', repeat('s', 9999))` took five peers past 2.5 GB each, against a limit of 512 MB. DuckDB builds
2,048 results at a time, and counts none of them against its limit.

A watchdog on the process's memory was my first thought. But DuckDB looks for an interrupt only between such blocks, and one block
can be tens of gigabytes. A cap on every text's length would break honest edits of a long `string_agg`. So `GrowingText` limits what an operator
may *add*. Its guard names the text once, in a lambda: repeating it, as other guards do, trebles the statement at each step of a chain.

A second try then found that fifteen nested `initcap`s outlasted their deadline. `array_to_string` is a macro that repeats its
argument where our own limit on a statement's length cannot see it: 109 ms to plan eight, and 1.6 s for eleven. `initcap`, `reverse` and
`split_part` now name their text once too.

This closes the ways that were found, and is no proof. A long text that was copied for each row of a table was still outside the limit.
`GrowingText` has since been [replaced by a budget](bugs/long-texts-took-gigabytes.md).

## Thousands of alternatives

A condition of 5,000 `(bytes = i AND packets = i)` joined by `OR` was refused in time, but the peers stayed busy for a minute after.
The time went into planning, which cannot be interrupted. Turning off DuckDB's optimizers one by one found its expression rewriter.

| 500 alternatives | planning |
| --- | --- |
| as they are (1,000 took 2.0 s) | 341 ms |
| with the rewriter off | 27 ms |
| inside `coalesce(…, false)` | 18 ms |
| inside a cast | 42 ms |

Rejecting long conditions would have been simplest, but analysts do paste such lists. The rewriter also folds constants, so it stays
on. `coalesce` turns NULL into false, which is wrong under `NOT`. So an `OR` of more than 32 goes inside a cast. A test now plans and
runs two questions of 5,000 in under 6 s.
